//! The steps of `stratus upgrade` in the audit trail. They do not pass through the API.

use handover::{Reply, Result, Step, failed, step::Kind};

use super::Service;
use crate::links::{self, Stream};

pub(super) const TAKEOVER: &str = "upgrade run: take the sessions over";

impl Service {
    /// Whose key the caller has, and where it is.
    pub(super) async fn author(&self, caller: &Stream) -> Result<String> {
        let settings = self.handle.status().await.map_err(failed)?.settings;
        let mut names = settings.nodes.iter().map(|it| it.name.as_str());
        let name = (names.find(|it| links::is_named(caller, it))).unwrap_or("unknown");
        Ok(match caller.get_ref().0.peer_addr() {
            Ok(address) => format!("{name}.key at {}", address.ip()),
            Err(_) => format!("{name}.key"),
        })
    }

    pub(super) async fn audited_step(&self, caller: &Stream, step: Step) -> Result<Reply> {
        let map = self.handle.status().await.map_err(failed)?.map;
        let has_begun = map.is_some_and(|it| it.cluster_mode.attempt() == self.attempt);
        let action = match step.kind() {
            // A repeat only tries the disks.
            Kind::Offer if !has_begun => "upgrade: let another cluster copy the routes",
            Kind::Follow => "upgrade: copy another cluster's configuration and routes",
            Kind::Release => "upgrade run: hand the sessions over",
            Kind::Activate => TAKEOVER,
            Kind::Force => "upgrade force",
            _ => return self.step(step).await,
        };
        let by = self.author(caller).await?;
        // It is noted only afterwards, as peers wait for the disk that the trail is saved on.
        let reply = self.step(step).await;
        let outcome = (reply.as_ref()).map_or_else(|it| format!("failed: {it}"), |_| "done".into());
        (self.audit)([&by, action, &outcome]);
        reply
    }
}
