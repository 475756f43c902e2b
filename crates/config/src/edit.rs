//! The small changes that commands make, with the operator's comments and layout kept.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use toml_edit::{Array, DocumentMut, InlineTable, Item, Table, TableLike, Value, value};

use crate::{Config, Error, NodeAddress, NodeAddresses};

/// A `[[node]]` entry that is to be added.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NewNode {
    /// Its name.
    pub name: String,
    /// Where other nodes reach it.
    pub address: NodeAddress,
    /// The same on a second network, if it has one.
    pub second_address: Option<SocketAddr>,
    /// Where its HTTP API listens, if not at the default.
    pub api: Option<SocketAddr>,
    /// Its failure zone.
    pub zone: Option<String>,
    /// Its interface towards peers, if not that of `[steering]`.
    pub interface: Option<String>,
    /// Its next hops towards peers, if not those of `[steering]`.
    #[serde(default)]
    pub gateways: Vec<IpAddr>,
}

impl Config {
    /// This configuration with one more node.
    pub fn with_node(&self, node: &NewNode) -> Result<Config, Error> {
        let keys = [
            ("name", Some(node.name.clone())),
            ("address", Some(node.address.to_string())),
            (
                "second_address",
                node.second_address.map(|it| it.to_string()),
            ),
            ("api", node.api.map(|api| api.to_string())),
            ("zone", node.zone.clone()),
            ("interface", node.interface.clone()),
        ];
        let given = keys
            .into_iter()
            .filter_map(|(key, text)| Some((key, value(text?))));
        let mut table = Table::from_iter(given);
        if !node.gateways.is_empty() {
            let list = Array::from_iter(node.gateways.iter().map(IpAddr::to_string));
            table.insert("gateways", value(list));
        }
        let grown = self.edit(|it| edit_nodes(it, |nodes| nodes.push(table)))?;
        match grown.is_standalone {
            true => grown.edit(|it| {
                it["cluster"]
                    .as_table_like_mut()?
                    .remove("standalone")
                    .map(drop)
            }),
            false => Ok(grown),
        }
    }

    /// This configuration without the node of this name, and without the pins of gateways that only it had.
    pub fn without_node(&self, name: &str) -> Result<Config, Error> {
        let other = |node: &Table| node.get("name").and_then(Item::as_str) != Some(name);
        self.edit(|document| {
            edit_nodes(document, |nodes| nodes.retain(other))?;
            drop_unused_pins(document)
        })
    }

    /// This configuration with other values of `address` and `second_address` for some of its nodes.
    pub fn with_addresses(&self, moved: &[NodeAddresses]) -> Result<Config, Error> {
        self.edit(|document| set_addresses(document, moved))
    }

    /// This earlier configuration with the addresses that are `kept` from the `present` one.
    ///
    /// Another IP address may be another machine's, so such a node also keeps its zone, interface and gateways,
    /// pinned as they now are. What it takes from `[steering]` in both versions goes back with that,
    /// unless every node has moved: that table then describes another site.
    pub fn with_present_places(
        &self,
        present: &Config,
        kept: &[NodeAddresses],
    ) -> Result<Config, Error> {
        let has_moved = |old: &crate::Node| {
            (kept.iter()).any(|it| it.name == old.name && it.address.host() != old.address.host())
        };
        let mut lasting = (self.nodes.iter()).filter(|it| present.node(&it.name).is_some());
        let have_all_moved = lasting.all(has_moved);
        self.edit(|document| {
            set_addresses(document, kept)?;
            let written = crate::own::entries_of::<toml::Table>(present.text())?;
            let mut gateways = Vec::<IpAddr>::new();
            for entry in node_entries(document)? {
                let old = self.node(entry.get("name")?.as_str()?)?;
                if !has_moved(old) {
                    continue;
                }
                let new = present.node(&old.name)?;
                let own = written
                    .iter()
                    .find(|it| it["name"].as_str() == Some(&old.name))?;
                let [keeps_interface, keeps_gateways] = ["interface", "gateways"]
                    .map(|key| have_all_moved || own.contains_key(key) || entry.contains_key(key));
                set_zone(entry, new);
                if new.interface != old.interface && keeps_interface {
                    entry.insert("interface", value(&new.interface));
                }
                if new.gateways != old.gateways && keeps_gateways {
                    set_gateways(entry, new);
                }
                if keeps_gateways {
                    gateways.extend(&new.gateways);
                }
            }
            let pins = &present.steering.gateway_macs;
            drop_pins(document, |it| {
                gateways.contains(it) && !pins.contains_key(it)
            });
            set_pins(document, pins.iter().filter(|it| gateways.contains(it.0)))
        })
    }

    /// This configuration with the zone, interface, gateways and their pins that `file` gives to these nodes.
    /// The file may be out of date, so it replaces no pin, and must be right about the other nodes' gateways.
    pub fn with_machines(&self, file: &Config, names: &[String]) -> Result<Config, Error> {
        let differs = |it: &&crate::Node| {
            file.node(&it.name)
                .is_some_and(|new| new.gateways != it.gateways)
        };
        if let Some(node) = self
            .nodes
            .iter()
            .filter(differs)
            .find(|it| !names.contains(&it.name))
        {
            let problem = format!(
                "the file has other `gateways` for {} than were saved, so it may be out of date",
                node.name
            );
            return Err(Error::new(
                problem,
                format!(
                    "give that node {:?}, and check those of {}",
                    node.gateways,
                    names.join(", ")
                ),
            ));
        }
        self.edit(|document| {
            let mut pins = Vec::new();
            for entry in node_entries(document)? {
                let old = self.node(entry.get("name")?.as_str()?)?;
                let Some(new) = file.node(&old.name).filter(|it| names.contains(&it.name)) else {
                    continue;
                };
                set_zone(entry, new);
                if new.interface != old.interface {
                    entry.insert("interface", value(&new.interface));
                }
                if new.gateways != old.gateways {
                    set_gateways(entry, new);
                }
                let pinned = file.steering.gateway_macs.iter();
                pins.extend(pinned.filter(|it| new.gateways.contains(it.0)));
            }
            pins.retain(|pin| !self.steering.gateway_macs.contains_key(pin.0));
            set_pins(document, pins)
        })
    }

    /// This configuration with `peer` kept down, and told `message`, which may be empty.
    pub fn with_peer_disabled(&self, peer: IpAddr, message: &str) -> Result<Config, Error> {
        if self.peers.get(peer).is_none() {
            let problem = format!("{peer} is not a configured peer");
            return Err(Error::new(problem, "see `stratus show summary`"));
        }
        self.edit_disabled_peers(|peers| peers.insert(peer, message.to_owned()))
    }

    /// This configuration with `peer` let up again.
    pub fn with_peer_enabled(&self, peer: IpAddr) -> Result<Config, Error> {
        self.edit_disabled_peers(|peers| peers.remove(&peer))
    }

    fn edit_disabled_peers<T>(
        &self,
        change: impl FnOnce(&mut BTreeMap<IpAddr, String>) -> T,
    ) -> Result<Config, Error> {
        let mut peers = self.router.disabled_peers.clone();
        change(&mut peers);
        if peers == self.router.disabled_peers {
            return Ok(self.clone());
        }
        self.edit(|document| write_disabled_peers(document, peers))
    }

    pub(crate) fn edit(
        &self,
        change: impl FnOnce(&mut DocumentMut) -> Option<()>,
    ) -> Result<Config, Error> {
        let turn = crate::shared::turn();
        let edited = self.text.parse().ok().and_then(|mut document| {
            change(&mut document)?;
            Some(document.to_string())
        });
        let edited = edited.ok_or_else(Error::cannot_edit)?;
        Config::parse_in(&turn, &edited, usize::MAX)
    }
}

pub(crate) fn write_disabled_peers(
    document: &mut DocumentMut,
    mut peers: BTreeMap<IpAddr, String>,
) -> Option<()> {
    let router = document.get_mut("router")?.as_table_like_mut()?;
    router.remove("disabled_peers");
    router.remove("shutdown_messages");
    if !peers.is_empty() {
        let list = Array::from_iter(peers.keys().map(IpAddr::to_string));
        router.insert("disabled_peers", value(list));
    }
    peers.retain(|_, text| !text.is_empty());
    if !peers.is_empty() {
        let texts = peers.iter().map(|(peer, text)| (peer.to_string(), text));
        router.insert("shutdown_messages", value(InlineTable::from_iter(texts)));
    }
    Some(())
}

fn edit_nodes(
    document: &mut DocumentMut,
    change: impl FnOnce(&mut toml_edit::ArrayOfTables),
) -> Option<()> {
    let list = document.get_mut("node")?;
    if let Some(nodes) = list.as_array_of_tables_mut() {
        change(nodes);
        return Some(());
    }
    let mut nodes = list.clone().into_array_of_tables().unwrap_or_default();
    change(&mut nodes);
    // As tables they would lose their place, and those that stay their comments.
    let inline = list.as_array_mut()?;
    let name = |it: &dyn TableLike| Some(it.get("name")?.as_str()?.to_owned());
    let name_of = |it: &Value| name(it.as_inline_table()?);
    inline.retain(|it| nodes.iter().any(|node| name(node) == name_of(it)));
    inline.extend(
        nodes
            .into_iter()
            .skip(inline.len())
            .map(Table::into_inline_table),
    );
    Some(())
}

fn node_entries(document: &mut DocumentMut) -> Option<Vec<&mut dyn TableLike>> {
    match document.get_mut("node")? {
        Item::ArrayOfTables(tables) => Some(tables.iter_mut().map(|it| it as _).collect()),
        inline => (inline.as_array_mut()?.iter_mut())
            .map(|it| Some(it.as_inline_table_mut()? as _))
            .collect(),
    }
}

/// A configuration whose nodes were replaced. If it pins gateways that only the former nodes had,
/// it gets the new nodes' `pins` in their place. None unless it is valid TOML with nodes.
pub fn with_pins_replaced(text: String, pins: &BTreeMap<IpAddr, [u8; 6]>) -> Option<String> {
    if !text.contains("gateway_macs") {
        return Some(text);
    }
    let pinned = |document: &mut DocumentMut| {
        let keys = pins_in(document).into_iter().flat_map(|it| it.iter());
        Vec::from_iter(keys.filter_map(|it| it.0.parse::<IpAddr>().ok()))
    };
    let mut document = text.parse().ok()?;
    let before = pinned(&mut document);
    drop_unused_pins(&mut document)?;
    if pinned(&mut document) != before {
        set_pins(
            &mut document,
            pins.iter().filter(|it| !before.contains(it.0)),
        )?;
    }
    Some(document.to_string())
}

fn pins_in(document: &mut DocumentMut) -> Option<&mut dyn TableLike> {
    let steering = document.get_mut("steering")?.as_table_like_mut()?;
    steering.get_mut("gateway_macs")?.as_table_like_mut()
}

/// Sets these pins, and drops all that are unused.
fn set_pins<'a>(
    document: &mut DocumentMut,
    pins: impl IntoIterator<Item = (&'a IpAddr, &'a [u8; 6])>,
) -> Option<()> {
    for (gateway, mac) in pins {
        // An IPv6 address has several spellings.
        let spelled = pins_in(document).and_then(|table| {
            let mut keys = table.iter().map(|it| it.0.to_owned());
            keys.find(|it| it.parse() == Ok(*gateway))
        });
        let mac = mac.map(|it| format!("{it:02x}")).join(":");
        document["steering"]["gateway_macs"][spelled.unwrap_or(gateway.to_string())] = value(mac);
    }
    drop_unused_pins(document)
}

/// A configuration is refused if it pins an address that is no gateway.
fn drop_unused_pins(document: &mut DocumentMut) -> Option<()> {
    let gateways_of = |table: &mut dyn TableLike| {
        let list = table.get("gateways").and_then(Item::as_array);
        let each = list.into_iter().flatten();
        Vec::from_iter(each.filter_map(|it| it.as_str()?.parse::<IpAddr>().ok()))
    };
    let mut used = Vec::from_iter(node_entries(document)?.into_iter().flat_map(gateways_of));
    let steering = document.get_mut("steering");
    if let Some(steering) = steering.and_then(Item::as_table_like_mut) {
        used.extend(gateways_of(steering));
    }
    drop_pins(document, |it| !used.contains(it));
    Some(())
}

fn drop_pins(document: &mut DocumentMut, goes: impl Fn(&IpAddr) -> bool) {
    if let Some(pins) = pins_in(document) {
        let mut keys = Vec::from_iter(pins.iter().map(|(key, _)| key.to_owned()));
        keys.retain(|key| key.parse().ok().as_ref().is_none_or(&goes));
        keys.iter().for_each(|key| _ = pins.remove(key));
    }
}

fn set_zone(entry: &mut dyn TableLike, node: &crate::Node) {
    match &node.zone {
        Some(zone) => entry.insert("zone", value(zone)),
        None => entry.remove("zone"),
    };
}

fn set_gateways(entry: &mut dyn TableLike, node: &crate::Node) {
    let list = Array::from_iter(node.gateways.iter().map(IpAddr::to_string));
    entry.insert("gateways", value(list));
}

fn set_addresses(document: &mut DocumentMut, moved: &[NodeAddresses]) -> Option<()> {
    for entry in node_entries(document)? {
        let name = entry.get("name")?.as_str()?;
        let Some(node) = moved.iter().find(|it| it.name == name) else {
            continue;
        };
        set_address(entry, "address", Some(&node.address));
        set_address(entry, "second_address", node.second_address);
    }
    Some(())
}

fn set_address(entry: &mut dyn TableLike, key: &str, address: Option<impl ToString>) {
    let Some(address) = address else {
        entry.remove(key);
        return;
    };
    let (item, mut new) = (
        entry.entry(key).or_insert(Item::None),
        Value::from(address.to_string()),
    );
    if let Some(old) = item.as_value() {
        *new.decor_mut() = old.decor().clone();
    }
    *item = Item::Value(new);
}

#[test]
fn addresses_are_replaced_in_either_layout() {
    let head = "router = { asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }\n\
        steering.interface = 'eth1'\n";
    let moved = |second: Option<&str>| NodeAddresses {
        name: "a".into(),
        address: "192.0.2.10:7279".parse().unwrap(),
        second_address: second.map(|it| it.parse().unwrap()),
    };
    for nodes in [
        "node = [{ name = 'a', address = '192.0.2.10:7179' }] # stays\n",
        "[[node]]\nname = 'a'\naddress = '192.0.2.10:7179' # stays\n",
    ] {
        let mut config = Config::parse(&format!("{head}{nodes}")).unwrap();
        for node in [Some("198.18.0.1:1"), Some("198.18.0.1:2"), None].map(moved) {
            config = config.with_addresses(std::slice::from_ref(&node)).unwrap();
            assert_eq!(crate::addresses_of(config.text()).unwrap(), [node]);
            assert!(config.text().contains("# stays"));
        }
    }
}

#[test]
fn nodes_that_are_listed_inline_can_be_added_and_removed() {
    let text = "node = [\n  { name = 'a', address = '192.0.2.10:7179' },\n  # stays\n  \
        { name = 'b', address = '192.0.2.11:7179' },\n]\nsteering.interface = 'eth1'\n\
        [router]\nasn = 1\nrouter_id = '1.1.1.1'\naddresses = ['1.1.1.1']\n";
    let new = NewNode {
        second_address: None,
        name: "c".into(),
        address: "192.0.2.12:7179".parse().unwrap(),
        api: None,
        zone: None,
        interface: None,
        gateways: Vec::new(),
    };
    let grown = Config::parse(text).unwrap().with_node(&new).unwrap();
    assert!(grown.with_node(&new).is_err());
    let config = grown.without_node("a").unwrap();
    assert_eq!(
        Vec::from_iter(config.nodes.iter().map(|it| &it.name)),
        ["b", "c"]
    );
    assert!(config.text().contains("# stays"));
}

/// Bug 982.
#[test]
fn a_node_takes_the_pins_of_its_own_gateways_with_it() {
    let node = |n: u8| {
        format!(
            "[[node]]\nname = 'n{n}'\naddress = '192.0.2.{n}:1'\ngateways = ['10.0.0.{n}', '2001:db8::1']\n"
        )
    };
    let text = "router = { asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }\n\
        [steering]\ninterface = 'eth1'\n[steering.gateway_macs]\n'10.0.0.1' = '02:00:00:00:00:01'\n\
        '10.0.0.2' = '02:00:00:00:00:02'\n'2001:DB8::1' = '02:00:00:00:00:03'\n";
    let config = Config::parse(&format!("{text}{}{}", node(1), node(2))).unwrap();
    let pins = config.without_node("n1").unwrap().steering.gateway_macs;
    assert!(pins.values().map(|mac| mac[5]).eq([2, 3]));
}

/// Bug 1200.
#[test]
fn an_outdated_file_replaces_no_pin_and_no_common_gateway() {
    let pinned = |mac: u8| {
        let text = format!(
            "router = {{ asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }}\n\
             node = [{{ name = 'a', address = '192.0.2.1:1' }}, {{ name = 'b', address = '192.0.2.2:1' }}]\n\
             [steering]\ninterface = 'e'\ngateways = ['10.0.0.1']\ngateway_macs.'10.0.0.1' = '02:00:00:00:00:0{mac}'"
        );
        Config::parse(&text).unwrap()
    };
    let moved = |file: &Config| pinned(1).with_machines(file, &["a".to_owned()]);
    assert_eq!(
        moved(&pinned(2)).unwrap().steering.gateway_macs,
        pinned(1).steering.gateway_macs
    );
    let other = Config::parse(&pinned(1).text().replace("10.0.0.1", "10.0.0.2"));
    assert!(moved(&other.unwrap()).is_err());
}

/// Bug 1272.
#[test]
fn a_kept_address_keeps_its_machines_place_but_nothing_common() {
    let in_rack = |n: u8| {
        let text = format!(
            "router = {{ asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }}\n\
             [steering]\ninterface = 'common{n}'\ngateways = ['10.0.0.{n}']\n\
             gateway_macs.'10.0.{n}.1' = '02:00:00:00:00:0{n}'\n\
             [[node]]\nname = 'a'\naddress = '10.1.{n}.1:1'\nzone = 'z{n}'\ninterface = 'e{n}'\ngateways = ['10.0.{n}.1']\n\
             [[node]]\nname = 'b'\naddress = '10.1.{n}.2:1'\n\
             [[node]]\nname = 'c'\naddress = '10.1.0.3:{n}'\nzone = 'y{n}'"
        );
        Config::parse(&text).unwrap()
    };
    let (earlier, present) = (in_rack(1), in_rack(2));
    let kept = crate::addresses_of(present.text()).unwrap();
    let result = earlier.with_present_places(&present, &kept).unwrap();
    let place = |it: &crate::Node| (it.zone.clone(), it.interface.clone(), it.gateways.clone());
    let expected = [&present.nodes[0], &earlier.nodes[1], &earlier.nodes[2]];
    assert!(result.nodes.iter().map(place).eq(expected.map(place)));
    assert_eq!(crate::addresses_of(result.text()).unwrap(), kept);
    assert_eq!(result.steering.gateway_macs, present.steering.gateway_macs);
}

/// Bug 1371.
#[test]
fn nodes_that_have_all_moved_keep_what_is_common_too() {
    let at_site = |n: u8| {
        let text = format!(
            "router = {{ asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }}\n\
             [steering]\ninterface = 'e{n}'\ngateways = ['10.0.0.{n}']\n\
             gateway_macs.'10.0.0.{n}' = '02:00:00:00:00:0{n}'\n\
             [[node]]\nname = 'a'\naddress = '10.1.{n}.1:1'\n\
             [[node]]\nname = 'b'\naddress = '10.1.{n}.2:1'"
        );
        Config::parse(&text).unwrap()
    };
    let present = at_site(2);
    let kept = crate::addresses_of(present.text()).unwrap();
    let result = at_site(1).with_present_places(&present, &kept).unwrap();
    assert_eq!(result.nodes, present.nodes);
    let pin = |it: &Config| it.steering.gateway_macs[&present.nodes[0].gateways[0]];
    assert_eq!(pin(&result), pin(&present));
}

/// Bug 1603.
#[test]
fn a_kept_gateway_gets_no_pin_back() {
    let at_site = |n: u8, pins: &str| {
        let text = format!(
            "router = {{ asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }}\n\
             [steering]\ninterface = 'e'\n{pins}\n\
             [[node]]\nname = 'a'\naddress = '10.1.{n}.1:1'\ngateways = ['10.0.0.1']\n\
             [[node]]\nname = 'b'\naddress = '10.1.0.2:1'\ngateways = ['10.0.0.2']"
        );
        Config::parse(&text).unwrap()
    };
    let pin = |n: u8| format!("gateway_macs.'10.0.0.{n}' = '02:00:00:00:00:0{n}'\n");
    let present = at_site(2, "");
    let kept = crate::addresses_of(present.text()).unwrap();
    let result = at_site(1, &(pin(1) + &pin(2))).with_present_places(&present, &kept);
    assert_eq!(
        result.unwrap().steering.gateway_macs,
        at_site(2, &pin(2)).steering.gateway_macs
    );
}
