//! BIRD 2 as a peer.

use anyhow::{Context, Result, ensure};
use rig::Rig;

use super::router::{Daemon, HOLD_TIME_S, REFLECTOR_AS, Route, Router, Session};
use crate::daemon;
use crate::wait::eventually;

pub(super) struct Bird<'a> {
    router: Router,
    daemon: daemon::Bird<'a>,
}

impl<'a> Bird<'a> {
    pub(super) fn start(rig: &'a Rig, router: Router) -> Result<Self> {
        let text = configuration(&router, &[]);
        let daemon = daemon::Bird::start(rig, router.folder(rig), &text, &[])?;
        Ok(Self { router, daemon })
    }

    fn routes_received(&self, session: &Session) -> Result<u64> {
        let status = self
            .daemon
            .ask(&format!("show protocols all {}_session", session.family))?;
        let (_, row) = status
            .split_once("Import updates:")
            .context("the session is down")?;
        Ok(row.split_whitespace().next().unwrap_or_default().parse()?)
    }
}

impl Daemon for Bird<'_> {
    fn originate(&mut self, _: &[String], new: &[String]) -> Result<()> {
        self.daemon.configure(&configuration(&self.router, new))
    }

    fn routes(&self) -> Result<Vec<Route>> {
        let mut routes: Vec<Route> = Vec::new();
        for line in self
            .daemon
            .ask("show route all where source = RTS_BGP")?
            .lines()
        {
            let first_word = line.split(' ').next().unwrap_or_default();
            if first_word.contains('/') {
                routes.push(Route {
                    prefix: first_word.into(),
                    ..Route::default()
                });
            }
            let (Some(route), Some((key, value))) = (routes.last_mut(), line.split_once(':'))
            else {
                continue;
            };
            let value = value.trim();
            let with_colons = || value.replace(['(', ')', ' '], "").replace(',', ":");
            match key.trim() {
                "BGP.next_hop" => route.next_hop = value.split(' ').take(1).collect(),
                "BGP.as_path" => route.as_path = value.into(),
                "BGP.community" => route.community = with_colons(),
                "BGP.large_community" => route.large_community = with_colons(),
                "BGP.originator_id" => route.originator = value.into(),
                "BGP.cluster_list" => route.cluster_list = value.into(),
                _ => {}
            }
        }
        Ok(routes)
    }

    fn refresh(&self) -> Result<()> {
        for session in self.router.sessions() {
            let (before, held) = (self.routes_received(&session)?, self.routes()?.len() as u64);
            self.daemon
                .ask(&format!("reload in {}_session", session.family))?;
            eventually(|| {
                let again = self.routes_received(&session)?.saturating_sub(before);
                ensure!(again >= held / 2, "a refresh brought only {again} routes");
                Ok(())
            })?;
        }
        Ok(())
    }
}

fn configuration(router: &Router, prefixes: &[String]) -> String {
    let tuple = |text: String| text.replace(':', ",");
    let mut text = format!(
        "log stderr all;\nrouter id {};\nprotocol device {{}}\n\
         filter own {{\n  if source != RTS_STATIC then reject;\n  bgp_community.add(({}));\n  \
         bgp_large_community.add(({}));\n  accept;\n}}\n",
        router.id(),
        tuple(router.community()),
        tuple(router.large_community()),
    );
    let graceful = match router.is_graceful {
        true => {
            "graceful restart on; long lived graceful restart on; error wait time 1, 1; connect retry time 1;"
        }
        false => "",
    };
    for Session {
        family,
        local,
        reflector,
        passive,
    } in router.sessions()
    {
        let ours = |prefix: &&String| router.session_for(prefix).family == family;
        let route = |prefix| format!("route {prefix} blackhole; ");
        let routes: String = prefixes.iter().filter(ours).map(route).collect();
        text += &format!(
            "protocol static {family}_routes {{ {family}; {routes}}}\n\
             protocol bgp {family}_session {{\n  local {local} as {}; strict bind on;\n  \
             neighbor {reflector} as {REFLECTOR_AS}; passive {}; hold time {HOLD_TIME_S};\n  \
             connect delay time 1; {graceful}\n  \
             {family} {{ import all; export filter own; next hop address {local}; }};\n}}\n",
            router.asn(),
            if passive { "on" } else { "off" },
        );
    }
    text
}
