//! The routers' programs. They run the files in `examples/routers`, with each rack's own numbers.

use std::fs;
use std::io::{Read, Write};
use std::net::{IpAddr, Ipv4Addr};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};

use super::{FabricOption, NODES_AS, Place, in_rack};
use crate::{SERVICE_V4, SERVICE_V6, address, tool};

const BIRD_RACK: &str = include_str!("../../../../examples/routers/bird-rack.conf");
const BIRD_SPINE: &str = include_str!("../../../../examples/routers/bird-spine.conf");
const FRR_RACK: &str = include_str!("../../../../examples/routers/frr-rack.conf");
const FRR_SPINE: &str = include_str!("../../../../examples/routers/frr-spine.conf");

const SPINE_AS: u32 = 65200;
/// Leaves port 179 to the peers, who share the spine's namespace.
const SPINE_PORT: u16 = 1790;
const CONFIG: &str = "router.conf";

/// Zebra runs only as a member of FRR's groups, so the daemons are shown a list of groups of their own.
const START_FRR: &str = r#"
printf 'root:x:0:\nfrrvty:x:0:root\n' >group && mount --bind group /etc/group && rm -f zserv || exit
common="-f $PWD/router.conf --socket=$PWD/zserv --vty_socket=$PWD --vty_port=0 --log=stdout"
beside() { setpriv --pdeathsig KILL /usr/lib/frr/"$@" -u root -g root -i "$PWD/$1.pid" $common & }
beside zebra
until [ -S zserv ]; do sleep 0.02; done
beside bfdd --bfdctl "$PWD/bfdd.sock"
sleep 0.3
exec /usr/lib/frr/bgpd --skip_runas --bgp_port "$0" -i "$PWD/bgpd.pid" $common
"#;

/// A routing daemon, and the text of its configuration.
#[derive(Debug)]
pub(super) struct Program {
    is_frr: bool,
    port: u16,
    text: String,
}

impl Program {
    pub(super) fn spine(options: &[FabricOption]) -> Self {
        let is_frr = options.contains(&FabricOption::FrrSpine);
        let text = if is_frr { FRR_SPINE } else { BIRD_SPINE };
        Self::new(is_frr, SPINE_PORT, text.into(), options)
    }

    pub(super) fn rack(place: Place, services: &[IpAddr], options: &[FabricOption]) -> Self {
        let is_frr = options.contains(&FabricOption::FrrRacks);
        let asn = SPINE_AS + 1 + place.rack as u32;
        let mut text =
            (if is_frr { FRR_RACK } else { BIRD_RACK }).replace("65201", &asn.to_string());
        for example in [SERVICE_V4.into(), SERVICE_V6.into()] {
            let is_alike = |it: &&IpAddr| it.is_ipv4() == IpAddr::is_ipv4(&example);
            let service = *services.iter().find(is_alike).unwrap_or(&example);
            let addresses = |place: Place, service| {
                let subnet = in_rack(place.rack, 0, service);
                let own = [place.towards_spine(service), place.towards_nodes(service)];
                [
                    own[0].to_string(),
                    format!("{} ", own[1]),
                    format!("{subnet}/"),
                    format!("{service}/"),
                ]
            };
            for (old, new) in addresses(Place::default(), example)
                .iter()
                .zip(addresses(place, service))
            {
                text = text.replace(old, &new);
            }
        }
        if options.contains(&FabricOption::Unequal) && place.rack > 0 {
            let (bird, frr) = ("filter to_spine {", "route-map to-spine permit 10\n");
            text = (text.replace(bird, &format!("{bird} bgp_path.prepend({asn});")))
                .replace(frr, &format!("{frr} set as-path prepend {asn}\n"));
        }
        Self::new(is_frr, 179, text, options)
    }

    /// A host that announces the service addresses to its rack's router, and knows no password.
    pub(super) fn impostor(place: Place, host: u8, services: &[IpAddr]) -> Self {
        let mut text = format!(
            "router id {};\nprotocol device {{}}\n",
            Ipv4Addr::new(192, 0, 2, host)
        );
        for &service in services {
            let (channel, length) = if service.is_ipv4() {
                ("ipv4", 32)
            } else {
                ("ipv6", 128)
            };
            text += &format!(
                "protocol static {{ {channel}; route {service}/{length} blackhole; }}\n\
                 protocol bgp {{ local as {NODES_AS}; neighbor {} external;\n  \
                 connect delay time 0; connect retry time 1; {channel} {{ import none; export all; }}; }}\n",
                place.towards_nodes(service)
            );
        }
        Self::new(false, 179, text, &[])
    }

    fn new(is_frr: bool, port: u16, mut text: String, options: &[FabricOption]) -> Self {
        for service in [SERVICE_V4.into(), SERVICE_V6.into()] {
            let spine = address::gateway(service);
            let frr = format!(" neighbor {spine} remote-as {SPINE_AS}\n");
            text = (text.replace(
                &format!("{spine} as "),
                &format!("{spine} port {SPINE_PORT} as "),
            ))
            .replace(&frr, &format!("{frr} neighbor {spine} port {SPINE_PORT}\n"));
        }
        if options.contains(&FabricOption::NoBfd) {
            let is_kept = |line: &&str| !line.contains("bfd on") && !line.contains("bfd profile");
            text = text.split_inclusive('\n').filter(is_kept).collect();
        }
        Self { is_frr, port, text }
    }

    /// Writes the configuration into `folder`, where the daemon also keeps its sockets.
    pub(super) fn command(&self, folder: &Path) -> Result<Command> {
        fs::create_dir_all(folder)?;
        fs::write(folder.join(CONFIG), &self.text)?;
        let mut command = match self.is_frr {
            true => tool("unshare", "util-linux")?,
            false => tool("bird", "bird2")?,
        };
        match self.is_frr {
            true => command.args(["--mount", "sh", "-c", START_FRR, &self.port.to_string()]),
            false => command.args(["-f", "-c", CONFIG, "-s", "bird.ctl"]),
        };
        command.current_dir(folder);
        Ok(command)
    }
}

/// FRR with zebra and bfdd beside bgpd. Their configuration and their sockets are in `folder`.
pub fn frr_with_bfd(text: String, folder: &Path) -> Result<Command> {
    Program::new(true, 179, text, &[]).command(folder)
}

/// Turns route flap damping (RFC 2439) on, with FRR's defaults, in the spine that runs in `folder`.
pub(super) fn dampen(folder: &Path) -> Result<()> {
    let mut vty =
        UnixStream::connect(folder.join("bgpd.vty")).context("only an FRR spine dampens")?;
    let router = format!("router bgp {SPINE_AS}");
    let families = ["address-family ipv4 unicast", "address-family ipv6 unicast"];
    let dampening = families
        .into_iter()
        .flat_map(|it| [it, "bgp dampening", "exit"]);
    for line in ["enable", "configure terminal", &router]
        .into_iter()
        .chain(dampening)
    {
        vty.write_all(format!("{line}\0").as_bytes())?;
        // An answer ends with three zeros and a status.
        let mut answer = [0; 4];
        vty.read_exact(&mut answer)?;
        ensure!(answer == [0; 4], "FRR refuses `{line}`");
    }
    Ok(())
}
