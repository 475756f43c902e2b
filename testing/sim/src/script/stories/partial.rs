//! Faults that leave every node running, and for which a harsh remedy would end sessions (I15).

use cluster::{Lane, Role, Tenure};

use super::tell;
use crate::{
    check::{Verdict, require},
    network::{
        defect::{Defect, Scope},
        links::{DataPath, Loss},
        router,
    },
    plan::Plan,
    script::Script,
    time::{millis, seconds},
};

impl Script {
    pub(super) fn leader(&self) -> usize {
        let status = self.world.machines[0].status(self.world.now);
        let leader = status.and_then(|status| self.world.node_of(status.leader?));
        leader.expect("a settled cluster")
    }

    /// Each node's tenure, in its own map.
    pub(super) fn tenures(&self) -> Vec<Option<Tenure>> {
        let machines = self.world.machines.iter();
        machines
            .map(|it| it.map(self.world.now)?.tenure(it.id))
            .collect()
    }

    /// Lets routes churn during `fault`, which may take only the `sick` node out of service.
    fn spare_all_but(
        &mut self,
        sick: Option<usize>,
        fault: impl Fn(&mut Script) -> Verdict,
    ) -> Verdict {
        let before = self.tenures();
        self.world.workload.pace = Some(millis(50));
        fault(self)?;
        self.world.workload.stop();
        self.converge()?;
        for (node, (before, after)) in before.into_iter().zip(self.tenures()).enumerate() {
            require!(
                before == after || sick == Some(node),
                "I15",
                "n{node} was taken out"
            );
        }
        Ok(())
    }

    fn afflict_leader(&mut self, loss: Loss) -> Verdict {
        let leader = self.leader();
        self.spare_all_but(Some(leader), |script| {
            script.world.links.loss = Some((leader, loss));
            for _ in 0..3 {
                for source in script.world.sources() {
                    script.world.flap(source)?;
                }
                script.world.run_for(seconds(7))?;
            }
            let other = &script.world.machines[usize::from(leader == 0)];
            let led_by = other.status(script.world.now).and_then(|it| it.leader);
            let sick = script.world.machines[leader].id;
            require!(led_by != Some(sick), "I15", "n{leader} still leads");
            let departures = other.map(script.world.now).map_or(0, |map| map.departures);
            require!(
                departures == 1,
                "I15",
                "{departures} removals for one fault"
            );
            script.world.links.loss = None;
            Ok(())
        })
    }
}

/// So many prefixes that a flap makes large messages on every link.
fn large_table(plan: &mut Plan) {
    plan.prefixes = (0..1500).map(crate::plan::prefix).collect();
}

#[test]
fn a_leader_that_loses_its_large_packets_ends_no_session() {
    for nodes in [3, 5] {
        tell(nodes, large_table, |script| {
            script.afflict_leader(Loss::Large)
        });
    }
}

#[test]
fn a_leader_that_loses_40_percent_of_its_packets_ends_no_session() {
    for nodes in [3, 5] {
        tell(
            nodes,
            |_| {},
            |script| script.afflict_leader(Loss::Percent(40)),
        );
    }
}

#[test]
fn a_reboot_of_the_peers_switch_ends_no_session() {
    for (nodes, routed) in [(3, false), (7, false), (7, true)] {
        let adjust = |plan: &mut Plan| {
            plan.routed = routed;
            plan.peers.iter_mut().for_each(|peer| peer.hold_time = 90);
        };
        tell(nodes, adjust, |script| {
            script.spare_all_but(None, |script| {
                for (is_up, outage) in [(false, seconds(30)), (true, seconds(0))] {
                    for node in script.shuffled_nodes() {
                        script.set_carrier(node, is_up)?;
                        script.wait(millis(1)..millis(600))?;
                    }
                    script.world.run_for(outage)?;
                }
                Ok(())
            })
        });
    }
}

/// With three nodes, the death of another shows that it does still vote and copy.
#[test]
fn a_node_that_cannot_reach_the_peers_goes_on_voting_copying_and_deciding() {
    for routed in [false, true] {
        tell(
            3,
            |plan| plan.routed = routed,
            |script| {
                let cut_off = script.owner_of(0);
                let dead = (cut_off + 1) % 3;
                script.spare_all_but(Some(dead), |script| {
                    script.set_carrier(cut_off, false)?;
                    script.world.run_for(seconds(10))?;
                    script.kill(dead);
                    script.world.run_for(seconds(10))?;
                    script.world.workload.stop();
                    let machine = &script.world.machines[cut_off];
                    let map = machine.map(script.world.now).expect("a running node");
                    let works = map.role(machine.id) == Role::NoSessions
                        && map.slots.iter().all(|slot| slot.involves(machine.id))
                        && map.shards.iter().any(|shard| shard.owner == machine.id);
                    require!(works, "I15", "n{cut_off} has lost more than its sessions");
                    script.set_carrier(cut_off, true)?;
                    script.start_all()
                })
            },
        );
    }
}

/// Of a leader that receives no large packet, only one link need stall at first.
#[test]
fn a_leader_that_is_wrong_about_one_link_does_not_take_out_the_last_other_node() {
    tell(3, large_table, |script| {
        let leader = script.leader();
        let [first, second] = [1, 2].map(|step| (leader + step) % 3);
        script.world.workload.pace = Some(millis(50));
        script.world.links.cut(first, leader);
        script.world.links.cut(leader, first);
        script.world.run_for(seconds(1))?;
        script.world.links.loss = Some((leader, Loss::LargeInward));
        script.heal();
        let before = script.tenures()[second];
        for source in script.world.sources() {
            script.world.flap(source)?;
            script.world.run_for(seconds(6))?;
        }
        let is_kept = script.tenures()[second] == before;
        require!(is_kept, "I15", "n{second} was taken out too");
        script.world.links.loss = None;
        script.world.workload.stop();
        Ok(())
    });
}

/// Breaks the paths that `choose` names among the leader's zone and the next two, which it gets in
/// that order. Just the nodes of one zone must go, and the routes must get through before the repair.
fn tell_of_zones(only_large: bool, choose: &[(usize, usize)]) {
    let in_zones = |plan: &mut Plan| {
        plan.zones = Some(3);
        plan.prefixes = (0..500).map(crate::plan::prefix).collect();
    };
    tell(6, in_zones, |script| {
        let zones = [0, 1, 2].map(|further| script.zone(script.leader(), further));
        let before = script.tenures();
        script.world.workload.pace = Some(millis(50));
        for &(from, to) in choose {
            script.break_data_paths(&zones[from], &zones[to], only_large);
        }
        for source in script.world.sources() {
            script.world.flap(source)?;
        }
        script.world.run_for(seconds(11))?;
        script.world.workload.stop();
        script.wait_for_the_routes()?;
        script.heal();
        script.converge()?;
        let after = script.tenures();
        let gone = Vec::from_iter((0..6).filter(|&node| before[node] != after[node]));
        require!(zones.contains(&gone), "I15", "{gone:?} were taken out");
        Ok(())
    });
}

#[test]
fn the_leaders_zone_loses_its_large_packets_and_no_session_ends() {
    tell_of_zones(true, &[(0, 1), (0, 2), (1, 0), (2, 0)]);
}

#[test]
fn a_zone_that_cannot_receive_ends_no_session() {
    tell_of_zones(false, &[(0, 1), (2, 1)]);
}

#[test]
fn a_way_between_two_zones_that_loses_large_packets_ends_no_session() {
    tell_of_zones(true, &[(1, 2), (2, 1)]);
}

/// A cluster that says `settled` must lose no node to a connection that was never made.
#[test]
fn no_node_says_settled_until_every_lane_has_connected() {
    for lane in [Lane::Journal, Lane::Feed, Lane::Packets] {
        tell(
            3,
            |_| {},
            |script| {
                let [one, other] = [1, 2].map(|step| (script.leader() + step) % 3);
                let world = &mut script.world;
                world.links.refuse(
                    DataPath {
                        from: one,
                        to: other,
                        lane,
                    },
                    world.now,
                    &mut world.dice,
                );
                script.world.run_for(millis(200))?;
                for _ in 0..50 {
                    script.world.run_for(millis(10))?;
                    let mut all = script.world.machines.iter();
                    let says_so =
                        all.any(|it| it.status(script.world.now).is_some_and(|it| it.settled));
                    require!(
                        !says_so,
                        "health",
                        "settled, with no connection for {lane:?}"
                    );
                }
                script.world.links.refused = None;
                Ok(())
            },
        );
    }
}

/// A port's defect, for the node and scope that `choose` names. It may cost no node its tenure.
fn tell_of_port(outward: bool, over: usize, choose: fn(&Script) -> (usize, Scope)) {
    let dual_stack = |plan: &mut Plan| {
        plan.dual_stack = true;
        plan.peers[1].extras.over_ipv6 = true;
        plan.prefixes = (0..300).map(crate::plan::prefix).collect();
    };
    tell(3, dual_stack, |script| {
        script.world.run_for(seconds(1))?;
        let (node, scope) = choose(script);
        let defect = Defect {
            nodes: vec![node],
            outward,
            inward: !outward,
            scope,
            over,
            percent: 100,
        };
        script.spare_all_but(None, |script| script.endure(defect.clone()))
    });
}

impl Script {
    pub(super) fn vip(&self) -> usize {
        let holder = self.world.router.vip_holder(0);
        let mut machines = self.world.machines.iter();
        (machines.position(|it| Some(it.mac) == holder)).expect("a settled cluster")
    }
}

#[test]
fn a_vip_that_hears_only_arp_or_only_small_packets_ends_no_session() {
    for over in [0, 1000] {
        tell_of_port(false, over, |script| (script.vip(), Scope::All));
    }
}

#[test]
fn a_vip_that_hears_all_but_the_router_ends_no_session() {
    tell_of_port(false, 0, |it| (it.vip(), Scope::With(router::MAC)));
}

#[test]
fn a_vip_that_cannot_reach_one_node_ends_no_session() {
    tell_of_port(true, 0, |script| {
        let vip = script.vip();
        let mut owners = (0..script.world.peers.len()).map(|peer| script.owner_of(peer));
        let owner = owners.find(|&it| it != vip).expect("peers are spread");
        (vip, Scope::With(script.world.machines[owner].mac))
    });
}

#[test]
fn an_owner_that_sends_only_ipv6_ends_no_ipv4_session() {
    tell_of_port(true, 0, |script| (script.owner_of(0), Scope::Ipv4));
}

#[test]
fn an_owner_that_loses_one_flow_keeps_that_session_through_a_standby() {
    tell_of_port(true, 0, |script| {
        let peer = script.world.peers[0].profile.end();
        (script.owner_of(0), Scope::Flow(peer))
    });
}

/// The other nodes have room for its sessions. Its heartbeats stay prompt, so nothing moves them.
/// A known issue: see journal/bugs/flow/bug-81-narrow-card.md.
#[test]
#[should_panic(expected = "routes still take")]
fn one_slow_nic_does_not_keep_its_clients_behind() {
    tell_of_nic(30);
}

#[test]
fn a_wide_nic_does_not_keep_its_clients_behind() {
    tell_of_nic(10_000);
}

fn tell_of_nic(mbit_s: u64) {
    tell(5, large_table, |script| {
        let narrow = script.owner_of(script.world.peers.len() - 1);
        let nic = &mut script.world.links.nics[narrow];
        (nic.mbit_s, nic.serves_peers) = (Some(mbit_s), true);
        let mut took = seconds(0);
        for _ in 0..4 {
            let began = script.world.now;
            script.world.flood(script.world.sources()[0], 1500)?;
            script.wait_for_the_routes()?;
            took = script.world.now - began;
        }
        require!(took < seconds(1), "the story", "routes still take {took:?}");
        Ok(())
    });
}

#[test]
fn a_vip_that_does_not_get_one_peers_packets_moves() {
    tell(3, |_| {}, |script| script.lose_flow_before_its_vip(0));
}

/// Two for each of three nodes, and a peer for each VIP.
pub(super) fn many_vips(plan: &mut Plan) {
    plan.vips = Vec::from_iter((2..8).map(|it| [198, 18, 0, 100 + it].into()));
    while plan.peers.len() < plan.vips.len() {
        let mut more = plan.peers[3];
        more.address = [198, 19, 100, plan.peers.len() as u8].into();
        plan.peers.push(more);
    }
}

/// VIP 5 is its holder's second, which no probe visits. The fault outlasts the first trial.
#[test]
fn a_trial_of_a_vip_is_quick_enough_for_a_hold_time_of_3_s() {
    for (has_many, is_one_flow) in [(false, false), (true, false), (true, true)] {
        let hasty = |plan: &mut Plan| {
            if has_many {
                many_vips(plan);
            }
            plan.peers.iter_mut().for_each(|peer| peer.hold_time = 3);
        };
        tell(3, hasty, |script| {
            script.world.run_for(seconds(2))?;
            let peer = script.world.peers.len() - 1;
            let holder = script.world.router.vip_holder(peer);
            let mut machines = script.world.machines.iter();
            script.world.defect = Some(Defect {
                nodes: Vec::from_iter(machines.position(|it| Some(it.mac) == holder)),
                outward: false,
                inward: true,
                scope: match is_one_flow {
                    true => Scope::FlowToVip(script.world.peers[peer].profile.end()),
                    false => Scope::Peers,
                },
                over: 0,
                percent: 100,
            });
            script.world.run_for(seconds(28))?;
            script.world.defect = None;
            Ok(())
        });
    }
}

/// The VIPs have only just been shared out, so the peer cannot tell which node fails it.
#[test]
fn a_fault_that_begins_as_vips_move_ends_no_session_with_a_hold_time_of_3_s() {
    let hasty = |plan: &mut Plan| {
        many_vips(plan);
        plan.peers.iter_mut().for_each(|peer| peer.hold_time = 3);
    };
    tell(3, hasty, |script| script.lose_flow_before_its_vip(5));
}

/// A wrong accusation must be over soon, as the VIPs have to rest before the right one counts.
#[test]
fn a_trial_between_two_nodes_is_quick_enough_for_a_hold_time_of_3_s() {
    let hasty = |plan: &mut Plan| {
        many_vips(plan);
        plan.wake_peers = false;
        plan.prefixes = (0..600).map(crate::plan::prefix).collect();
        plan.peers.iter_mut().for_each(|peer| peer.hold_time = 3);
    };
    tell(2, hasty, |script| {
        script.world.run_for(seconds(2))?;
        let holder = script.world.router.vip_holder(1);
        let mut machines = script.world.machines.iter();
        script.world.defect = Some(Defect {
            nodes: Vec::from_iter(machines.position(|it| Some(it.mac) == holder)),
            outward: false,
            inward: true,
            scope: Scope::FlowToVip(script.world.peers[1].profile.end()),
            over: 1000,
            percent: 100,
        });
        for _ in 0..8 {
            script.world.flap(1)?;
            script.world.run_for(seconds(3))?;
        }
        script.world.defect = None;
        Ok(())
    });
}

/// The pretender comes in by the sound node, and falls silent every 4 s.
#[test]
fn so_it_is_while_another_peer_pretends() {
    let hasty = |plan: &mut Plan| {
        many_vips(plan);
        for (number, peer) in plan.peers.iter_mut().enumerate() {
            peer.hold_time = if number < 2 { 3 } else { 90 };
        }
    };
    let holder = |script: &Script, peer| {
        let mac = script.world.router.vip_holder(peer);
        (script.world.machines.iter()).position(|it| Some(it.mac) == mac)
    };
    for (victim, lead) in (0..2).flat_map(|peer| (0..8).map(move |it| (peer, millis(500) * it))) {
        tell(2, hasty, |script| {
            script.world.run_for(seconds(2))?;
            let is_apart = |&peer: &usize| holder(script, peer) != holder(script, victim);
            let pretender = Vec::from_iter((2..6).find(is_apart));
            script.world.muted = pretender.clone();
            script.world.run_for(lead)?;
            script.world.defect = Some(Defect {
                nodes: Vec::from_iter(holder(script, victim)),
                outward: false,
                inward: true,
                scope: Scope::FlowToVip(script.world.peers[victim].profile.end()),
                over: 0,
                percent: 100,
            });
            for _ in 0..6 {
                script.world.muted = pretender.clone();
                script.world.run_for(millis(2750))?;
                script.world.muted.clear();
                script.world.run_for(millis(1250))?;
            }
            script.world.defect = None;
            Ok(())
        });
    }
}

/// VIPs leave the faulty node while the victim waits for them to rest. Its own is not among them.
#[test]
fn so_it_is_among_three_nodes_while_several_peers_pretend() {
    tell_of_pretenders(3, many_vips);
}

/// A frame does not say which VIP it was sent to, so any of three nodes may be the faulty one.
/// A known issue: see journal/bugs/ingress/bug-196-all-nodes-accused-at-once.md.
#[test]
#[should_panic(expected = "lost its session")]
fn a_peer_is_heard_although_its_nodes_vips_go_to_two_others_at_once() {
    let with_twelve = |plan: &mut Plan| {
        many_vips(plan);
        plan.vips = Vec::from_iter((2..14).map(|it| [198, 18, 0, 100 + it].into()));
        plan.peers.iter_mut().for_each(|peer| peer.hold_time = 9);
    };
    for (victim, faulty) in (0..6).flat_map(|peer| [(peer, 0), (peer, 1)]) {
        tell(3, with_twelve, |script| {
            script.world.run_for(seconds(2))?;
            for has_carrier in [false, true] {
                (0..2).try_for_each(|node| script.set_carrier(node, has_carrier))?;
                script.world.run_for(seconds(3) * u32::from(!has_carrier))?;
            }
            script.world.defect = Some(Defect {
                nodes: vec![faulty],
                outward: false,
                inward: true,
                scope: Scope::FlowToVip(script.world.peers[victim].profile.end()),
                over: 0,
                percent: 100,
            });
            script.world.run_for(seconds(20))?;
            script.world.defect = None;
            Ok(())
        });
    }
}

#[test]
fn peers_that_pretend_in_two_racks_do_not_prevent_the_trial_of_the_third() {
    tell_of_pretenders(9, |plan| {
        many_vips(plan);
        plan.vips.clear();
        (plan.routed, plan.near_rack, plan.zones) = (true, None, Some(3));
    });
}

/// One of three nodes loses a peer's flow. The peers that come in by the others fall silent every 4 s.
fn tell_of_pretenders(hold_time: u16, adjust: fn(&mut Plan)) {
    let adjust = |plan: &mut Plan| {
        adjust(plan);
        for (number, peer) in plan.peers.iter_mut().enumerate() {
            peer.hold_time = if number < 2 { hold_time } else { 90 };
        }
    };
    let entry = |Script { world, .. }: &Script, peer: usize| {
        if world.plan.routed {
            return (world.fabric).next_hop(peer, world.peers[peer].profile.family(), world.now);
        }
        let mac = world.router.vip_holder(peer);
        world.machines.iter().position(|it| Some(it.mac) == mac)
    };
    for (victim, calm, lead) in [(0, 2850, 3000), (1, 2165, 3500), (0, 2836, 3600)] {
        tell(3, adjust, |script| {
            script.world.run_for(millis(calm))?;
            let is_apart = |&peer: &usize| entry(script, peer) != entry(script, victim);
            let pretenders = Vec::from_iter((2..6).filter(is_apart));
            script.world.muted = pretenders.clone();
            script.world.run_for(millis(lead))?;
            script.world.defect = Some(Defect {
                nodes: Vec::from_iter(entry(script, victim)),
                outward: false,
                inward: true,
                scope: Scope::FlowToVip(script.world.peers[victim].profile.end()),
                over: 0,
                percent: 100,
            });
            for _ in 0..6 {
                script.world.muted = pretenders.clone();
                script.world.run_for(millis(2750))?;
                script.world.muted.clear();
                script.world.run_for(millis(1250))?;
            }
            script.world.defect = None;
            Ok(())
        });
    }
}

/// A node returns, and takes VIPs and sessions over. The new owner never hears the peer.
#[test]
fn a_fault_that_begins_as_sessions_move_ends_none() {
    for hold_time in [3, 9] {
        let adjust = |plan: &mut Plan| {
            many_vips(plan);
            plan.prefixes = (0..600).map(crate::plan::prefix).collect();
            (plan.peers.iter_mut()).for_each(|peer| peer.hold_time = hold_time);
        };
        tell(3, adjust, |script| {
            let owner = script.owner_of(2);
            script.kill(owner);
            script.world.run_for(seconds(3))?;
            script.start_all()?;
            script.lose_flow_before_its_vip(2)
        });
    }
}

/// VIPs are shared out evenly again after each trial, so one returns to the node that loses the flow.
#[test]
fn a_peer_is_heard_again_each_time_that_one_of_many_vips_goes_back() {
    tell(3, many_vips, |script| {
        let holder = script.world.router.vip_holder(5);
        let mut machines = script.world.machines.iter();
        script.world.defect = Some(Defect {
            nodes: Vec::from_iter(machines.position(|it| Some(it.mac) == holder)),
            outward: false,
            inward: true,
            scope: Scope::FlowToVip(script.world.peers[5].profile.end()),
            over: 0,
            percent: 100,
        });
        script.world.run_for(seconds(90))?;
        script.world.defect = None;
        script.world.run_for(seconds(21))
    });
}

/// The other peer is heard nowhere, and chases the VIP for as long as it can.
#[test]
fn a_silent_peer_moves_a_vip_twice_at_most_and_keeps_no_other_from_being_heard() {
    let patient = |plan: &mut Plan| plan.peers[3].hold_time = 90;
    tell(3, patient, |script| {
        let [victim, silent] = [0, 3].map(|it| script.world.peers[it].profile.end());
        let port = script.world.peers[3]
            .tcp()
            .expect("a session")
            .header()
            .from;
        assert_eq!(port.ip(), silent);
        script.world.detention = Some((port, Vec::new()));
        let mut vips = vec![script.vip()];
        for _ in 0..300 {
            script.world.run_for(millis(100))?;
            vips.push(script.vip());
        }
        vips.dedup();
        require!(vips.len() <= 3, "P6", "the door went round {vips:?}");
        script.world.defect = Some(Defect {
            nodes: vec![script.vip()],
            outward: false,
            inward: true,
            scope: Scope::FlowToVip(victim),
            over: 0,
            percent: 100,
        });
        script.world.run_for(seconds(15))?;
        (script.world.defect, script.world.detention) = (None, None);
        script.world.run_for(seconds(5))
    });
}

#[test]
fn a_vip_that_the_router_has_never_reached_moves() {
    for seed in 0..3 {
        let start = |deaf: Vec<usize>| {
            let mut script = Script {
                world: crate::world::World::with_plan(Plan::plain(3), crate::time::Dice::new(seed)),
                ..Script::new(seed)
            };
            script.world.defect = Some(Defect {
                nodes: deaf,
                outward: false,
                inward: true,
                scope: Scope::With(router::MAC),
                over: 0,
                percent: 100,
            });
            script.begin().map(|()| script.vip())
        };
        let first = start(Vec::new()).unwrap_or_else(|it| panic!("{it}"));
        start(vec![first]).unwrap_or_else(|it| panic!("timing {seed}: {it}"));
    }
}
