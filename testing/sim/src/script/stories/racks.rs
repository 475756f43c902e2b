//! Under `routed`, faults that only the sessions can show, and peers that pretend to have one (I14).

use std::time::Duration;

use bgp::Family;
use cluster::{Change, Fault, NodeState};

use super::tell;
use crate::{
    check::{Verdict, require},
    machine::Machine,
    network::{
        defect::{Defect, Scope},
        fabric::RACKS,
    },
    peer::Farewell,
    plan::Plan,
    script::Script,
    time::{millis, seconds},
};

/// Three peers come in by each rack, and one of rack 1 over IPv6.
pub(super) fn routed(plan: &mut Plan) {
    (plan.routed, plan.near_rack, plan.dual_stack) = (true, None, true);
    plan.zones = Some(RACKS);
    while plan.peers.len() < 9 {
        let mut more = plan.peers[3];
        more.address = [198, 19, 100, plan.peers.len() as u8].into();
        plan.peers.push(more);
    }
    plan.peers[4].extras.over_ipv6 = true;
}

pub(super) fn deaf(nodes: Vec<usize>, scope: Scope, over: usize) -> Defect {
    Defect {
        nodes,
        outward: false,
        inward: true,
        scope,
        over,
        percent: 100,
    }
}

impl Script {
    fn entry(&self, peer: usize) -> Option<usize> {
        let family = self.world.peers[peer].profile.family();
        self.world.fabric.next_hop(peer, family, self.world.now)
    }

    fn open_racks(&self) -> Vec<usize> {
        self.world.fabric.open_racks(Family::Ipv4, self.world.now)
    }

    /// The peer falls silent until only so many racks are `left`, and then answers as if that had helped.
    fn pretend(&mut self, peer: usize, left: usize) -> Verdict {
        self.world.muted.push(peer);
        self.run_until("a trial", |it| {
            it.fabric.open_racks(Family::Ipv4, it.now).len() == left
        })?;
        self.world.muted.clear();
        self.world.run_for(seconds(2))
    }

    /// Lets time pass, and adds up how often each rack withdraws. One must always announce.
    fn count_flaps(&mut self, time: Duration, flaps: &mut [usize; RACKS]) -> Verdict {
        let until = self.world.now + time;
        while self.world.now < until {
            let before = self.open_racks();
            self.world.run_for(millis(20))?;
            let after = self.open_racks();
            require!(!after.is_empty(), "P8", "no rack announces");
            (0..RACKS).for_each(|it| {
                flaps[it] += usize::from(before.contains(&it) && !after.contains(&it))
            });
        }
        Ok(())
    }

    /// Loses these packets wherever they come in.
    fn silence(&mut self, scope: Scope) {
        self.world.defect = Some(deaf(Vec::from_iter(0..self.world.plan.nodes), scope, 0));
    }

    fn is_blamed(&self, node: usize) -> bool {
        let machine = &self.world.machines[node];
        let map = machine.map(self.world.now).expect("a running node");
        map.nodes[&machine.id].fault == Some(Fault::Unheard)
    }
}

/// The fault outlasts the first trial, so the rack's route comes back to it.
#[test]
fn a_port_that_drops_only_the_peers_packets_ends_no_session() {
    for (nodes, near_rack) in [(3, None), (7, Some(1))] {
        let adjust = |plan: &mut Plan| {
            routed(plan);
            plan.near_rack = near_rack;
        };
        tell(nodes, adjust, |script| {
            let (node, mut flaps) = (script.entry(1).expect("a route"), [0; RACKS]);
            script.world.run_for(seconds(2))?;
            script.world.defect = Some(deaf(vec![node], Scope::Peers, 0));
            script.world.run_for(seconds(10))?;
            require!(script.is_blamed(node), "P8", "the map does not say so");
            script.count_flaps(seconds(25), &mut flaps)?;
            require!(
                flaps[0] + flaps[2] == 0,
                "I15",
                "sound racks withdrew: {flaps:?}"
            );
            script.world.defect = None;
            Ok(())
        });
    }
}

/// Its peers were last heard elsewhere, or by another owner.
#[test]
fn a_node_that_starts_behind_such_a_port_ends_no_session() {
    tell(3, routed, |script| {
        script.kill(1);
        script.world.run_for(seconds(2))?;
        script.world.defect = Some(deaf(vec![1], Scope::Peers, 0));
        script.start_all()?;
        script.world.run_for(seconds(20))?;
        script.world.defect = None;
        Ok(())
    });
}

/// The probes take another link. No ICMP makes the peer send smaller segments.
#[test]
fn a_way_in_that_loses_only_the_peers_large_packets_ends_no_session() {
    for (nodes, is_routed) in [(7, true), (3, false)] {
        let adjust = |plan: &mut Plan| {
            (plan.routed, plan.near_rack, plan.wake_peers) = (is_routed, Some(0), false);
            plan.zones = Some(RACKS);
            plan.prefixes = (0..600).map(crate::plan::prefix).collect();
        };
        tell(nodes, adjust, |script| {
            let nodes = match is_routed {
                true => vec![0, 3, 6],
                false => vec![script.vip()],
            };
            script.endure(deaf(nodes, Scope::Peers, 1000))
        });
    }
}

#[test]
fn peers_that_die_one_by_one_have_a_rack_tried_once_and_a_fault_is_still_found() {
    let patient = |plan: &mut Plan| {
        routed(plan);
        (plan.peers[3].hold_time, plan.peers[6].hold_time) = (90, 90);
    };
    tell(3, patient, |script| {
        let mut flaps = [0; RACKS];
        script.world.run_for(seconds(2))?;
        for peer in [3, 6] {
            let port = script.world.peers[peer]
                .tcp()
                .expect("a session")
                .header()
                .from;
            script.world.detention = Some((port, Vec::new()));
            script.count_flaps(seconds(25), &mut flaps)?;
        }
        script.world.detention = None;
        require!(
            flaps == [1, 0, 0],
            "P6",
            "the racks withdrew {flaps:?} times"
        );
        script.endure(deaf(vec![0], Scope::Peers, 0))
    });
}

/// It answers as soon as a rack has withdrawn, as it would if the fault were real.
#[test]
fn a_peer_that_pretends_leaves_one_rack_a_steady_route() {
    tell(3, routed, |script| {
        let (peer, mut flaps) = (script.world.peers[3].profile.end(), [0; RACKS]);
        for _ in 0..9 {
            script.silence(Scope::FlowToVip(peer));
            script.count_flaps(millis(3500), &mut flaps)?;
            script.world.defect = None;
            script.count_flaps(millis(4000), &mut flaps)?;
        }
        require!(
            flaps.contains(&0),
            "P6",
            "the racks withdrew {flaps:?} times"
        );
        Ok(())
    });
}

#[test]
fn one_rack_goes_on_announcing_while_all_peers_are_silent() {
    let patient = |plan: &mut Plan| {
        routed(plan);
        plan.peers.iter_mut().for_each(|peer| peer.hold_time = 90);
    };
    tell(3, patient, |script| {
        let mut flaps = [0; RACKS];
        script.world.run_for(seconds(2))?;
        script.silence(Scope::Peers);
        script.count_flaps(seconds(30), &mut flaps)?;
        script.world.defect = None;
        require!(
            flaps.iter().all(|&it| it <= 2),
            "I15",
            "{flaps:?} withdrawals"
        );
        Ok(())
    });
}

/// Its nodes hear neither heartbeats nor the log, and what they forward is lost.
#[test]
fn a_deaf_zone_withdraws_within_half_a_second() {
    for further in [0, 1] {
        tell(6, routed, |script| {
            script.world.run_for(seconds(2))?;
            let leader = script.leader();
            let [zone, second, third] = [0, 1, 2].map(|it| script.zone(leader, further + it));
            script.break_data_paths(&[second, third].concat(), &zone, false);
            script.world.run_for(millis(500))?;
            let draws = script.open_racks().contains(&(zone[0] % RACKS));
            require!(!draws, "P8", "{zone:?} still draw the peers' packets");
            script.heal();
            Ok(())
        });
    }
}

/// The suspicion against the others counts in both IP versions, and the fault only in one.
#[test]
fn a_peer_that_pretends_does_not_keep_all_packets_at_a_rack_that_loses_ipv6() {
    tell(3, routed, |script| {
        script.world.run_for(seconds(2))?;
        script.pretend(3, 2)?;
        script.pretend(3, 1)?;
        let is_ready = |it: &Machine| it.status(script.world.now).is_some_and(|it| it.ready);
        require!(
            script.world.machines.iter().all(is_ready),
            "P6",
            "a node on trial is not ready"
        );
        script.endure(deaf(script.open_racks(), Scope::Ipv6, 0))
    });
}

/// They fall silent at the same moment, and several come in by each rack.
#[test]
fn peers_that_accuse_all_racks_at_once_do_not_keep_a_faulty_one_announcing() {
    let with_more = |plan: &mut Plan| {
        routed(plan);
        for number in 9..17 {
            let mut more = plan.peers[3];
            (more.address, more.hold_time) = ([198, 19, 100, number].into(), 90);
            plan.peers.push(more);
        }
    };
    for rack in [0, 2] {
        tell(3, with_more, |script| {
            script.world.muted = Vec::from_iter(9..17);
            let mut trials = [0; RACKS];
            script.count_flaps(seconds(14), &mut trials)?;
            script.world.defect = Some(deaf(vec![rack], Scope::Peers, 0));
            script.count_flaps(seconds(14), &mut trials)?;
            (script.world.defect, script.world.muted) = (None, Vec::new());
            // A rack's fourth trial lasts 40 s if it has helped, which is 10 more than a recovery is given.
            let open = script.open_racks();
            match (0..RACKS).any(|it| trials[it] >= 4 && !open.contains(&it)) {
                true => script.world.run_for(seconds(10)),
                false => Ok(()),
            }
        });
    }
}

/// The peer is heard before the rack's other nodes have withdrawn.
#[test]
fn a_trial_has_helped_as_soon_as_one_node_of_the_rack_has_withdrawn() {
    tell(7, routed, |script| {
        script.world.run_for(seconds(2))?;
        let (node, mut flaps) = (script.entry(0).expect("a route"), [0; RACKS]);
        let flow = Scope::FlowToVip(script.world.peers[0].profile.end());
        script.world.defect = Some(deaf(vec![node], flow, 0));
        script.count_flaps(seconds(14), &mut flaps)?;
        let is_away = !script.open_racks().contains(&(node % RACKS));
        require!(
            flaps == [1, 0, 0] && is_away,
            "I15",
            "the rack came back: {flaps:?}"
        );
        script.world.defect = None;
        Ok(())
    });
}

/// Routes have just changed, so sound racks are tried first, and the faulty one does not learn that its trial helped.
#[test]
fn a_lone_peer_that_falls_silent_as_a_rack_comes_back_has_it_tried_again() {
    tell(
        3,
        |plan| (plan.routed, plan.zones) = (true, Some(RACKS)),
        |script| {
            script.kill(0);
            script.world.run_for(seconds(3))?;
            script.start_all()?;
            script.world.defect = Some(deaf(vec![2], Scope::Peers, 0));
            script.world.run_for(seconds(24))?;
            script.world.defect = None;
            Ok(())
        },
    );
}

/// The owner and one standby lose its flow. Each trial has all sessions probed for seconds.
#[test]
fn a_session_finds_its_sound_standby_while_routes_keep_changing() {
    for sound in [1, 2] {
        tell(3, routed, |script| {
            let (owner, peer) = (script.owner_of(0), script.world.peers[0].profile.end());
            script.kill((owner + 1) % 3);
            script.world.run_for(millis(300))?;
            script.start_all()?;
            script.converge()?;
            script.world.defect = Some(Defect {
                outward: true,
                inward: false,
                ..deaf(vec![owner, (owner + 3 - sound) % 3], Scope::Flow(peer), 0)
            });
            script.world.run_for(seconds(12))?;
            script.world.defect = None;
            Ok(())
        });
    }
}

/// It looks like a second death, until the trial is made.
#[test]
fn a_lone_peer_is_helped_although_a_dead_one_has_had_its_rack_tried() {
    let patient = |plan: &mut Plan| {
        routed(plan);
        plan.peers[3].hold_time = 90;
    };
    tell(3, patient, |script| {
        script.world.run_for(seconds(2))?;
        script.world.muted.push(3);
        script.world.run_for(seconds(25))?;
        let flow = Scope::FlowToVip(script.world.peers[6].profile.end());
        script.world.defect = Some(deaf(vec![0], flow, 0));
        script.world.run_for(seconds(15))?;
        (script.world.defect, script.world.muted) = (None, Vec::new());
        Ok(())
    });
}

/// By its trial, its TCP has backed off for most of a minute.
#[test]
fn so_is_one_with_a_long_hold_time() {
    for wake_peers in [true, false] {
        let patient = |plan: &mut Plan| {
            routed(plan);
            plan.wake_peers = wake_peers;
            (plan.peers[3].hold_time, plan.peers[6].hold_time) = (180, 60);
        };
        tell(3, patient, |script| {
            script.world.run_for(seconds(2))?;
            script.world.muted.push(3);
            script.world.run_for(seconds(32))?;
            script.world.muted.clear();
            let flow = Scope::FlowToVip(script.world.peers[6].profile.end());
            script.world.defect = Some(deaf(vec![0], flow, 0));
            script.world.run_for(seconds(75))?;
            script.world.defect = None;
            script.world.run_for(seconds(30))
        });
    }
}

/// The pretender then goes on, and may bring the faulty rack back.
#[test]
fn a_lone_peer_is_helped_at_the_last_rack_that_a_pretender_has_left() {
    tell(3, routed, |script| {
        let mut flaps = [0; RACKS];
        script.world.run_for(seconds(2))?;
        script.pretend(3, 2)?;
        script.pretend(3, 1)?;
        let open = script.open_racks();
        (0..RACKS).for_each(|it| flaps[it] = usize::from(!open.contains(&it)));
        let flow = Scope::FlowToVip(script.world.peers[6].profile.end());
        script.world.defect = Some(deaf(open, flow, 0));
        script.count_flaps(seconds(10), &mut flaps)?;
        let mut damped_at = None;
        for (is_muted, ms) in [(true, 3500), (false, 4000)].repeat(6) {
            script.world.muted.extend(is_muted.then_some(3));
            script.count_flaps(millis(ms), &mut flaps)?;
            script.world.muted.clear();
            damped_at = damped_at.or(flaps.contains(&4).then_some(script.world.now));
        }
        script.world.defect = None;
        // A rack's fourth withdrawal lasts 40 s by design, and recovery is given 30.
        let left = damped_at.map(|at| (at + seconds(10)).saturating_sub(script.world.now));
        script.world.run_for(left.unwrap_or_default())
    });
}

/// With one of three racks dead, it could have the other two take turns at being the last.
#[test]
fn a_peer_that_pretends_does_not_cut_its_own_trials_short() {
    tell(3, routed, |script| {
        let (peer, mut flaps) = (script.world.peers[3].profile.end(), [0; RACKS]);
        script.kill(2);
        script.world.run_for(seconds(5))?;
        for round in 0..24 {
            if round == 12 {
                flaps = [0; RACKS];
            }
            script.silence(Scope::FlowToVip(peer));
            script.count_flaps(millis(3500), &mut flaps)?;
            script.world.defect = None;
            script.count_flaps(millis(4000), &mut flaps)?;
        }
        require!(
            flaps.iter().all(|&it| it <= 2),
            "P6",
            "the racks withdrew {flaps:?} times"
        );
        script.start_all()?;
        // The longest trial.
        script.world.run_for(seconds(160))
    });
}

/// The peers offer a shorter hold time than their groups have. The port gets no packets until the near rack dies.
#[test]
fn a_deaf_port_that_a_death_brings_into_use_is_found_within_the_agreed_hold_time() {
    let near = |plan: &mut Plan| {
        routed(plan);
        plan.near_rack = Some(0);
        plan.peers.iter_mut().for_each(|peer| peer.hold_time = 90);
    };
    tell(3, near, |script| {
        for peer in 0..script.world.peers.len() {
            script.world.peers[peer].profile.hold_time = 9;
            (script.world).act(peer, |peer, at| peer.leave(Farewell::Notification, at))?;
        }
        script.converge()?;
        script.world.run_for(seconds(2))?;
        script.world.checks.health.settled = None;
        script.world.defect = Some(deaf(vec![1], Scope::Peers, 0));
        script.kill(0);
        script.world.run_for(seconds(20))?;
        script.world.defect = None;
        script.start_all()
    });
}

/// It looks like the peer of `a_peer_that_pretends_leaves_one_rack_a_steady_route`.
/// A limit: see journal/bugs/ingress/bug-131-lone-peer-after-a-futile-trial.md.
#[test]
#[should_panic(expected = "lost its session")]
fn a_peer_that_has_had_two_racks_tried_is_helped_at_the_third() {
    tell(3, routed, |script| {
        script.world.run_for(seconds(2))?;
        script.pretend(3, 2)?;
        script.pretend(3, 1)?;
        let third = script.open_racks();
        let flow = Scope::FlowToVip(script.world.peers[3].profile.end());
        script.world.defect = Some(deaf(third, flow, 0));
        script.world.run_for(seconds(15))?;
        script.world.defect = None;
        Ok(())
    });
}

/// The rack goes on announcing IPv4.
#[test]
fn a_rack_that_has_lost_ipv6_is_tried_for_a_peer_over_ipv4() {
    tell(3, routed, |script| {
        script.world.run_for(seconds(2))?;
        let node = script.entry(0).expect("a route");
        script.world.defect = Some(deaf(vec![node], Scope::Ipv6, 0));
        script.world.run_for(seconds(6))?;
        let both = Scope::Ipv6And(script.world.peers[0].profile.end());
        script.world.defect = Some(deaf(vec![node], both, 0));
        script.world.run_for(seconds(15))?;
        script.world.defect = None;
        script.world.run_for(seconds(20))
    });
}

/// Rack 0 is the nearest, and loses IPv6. Other racks may be `deaf_racks`, which nobody has noticed.
fn tell_without_ipv6(deaf_racks: &[usize], story: impl Fn(&mut Script) -> Verdict) {
    let near = |plan: &mut Plan| {
        routed(plan);
        (plan.near_rack, plan.peers[4].extras.over_ipv6) = (Some(0), false);
        plan.peers.iter_mut().for_each(|peer| peer.hold_time = 9);
        plan.peers[3].hold_time = 60;
    };
    tell(3, near, |script| {
        script.world.run_for(seconds(2))?;
        script.world.defect = Some(deaf(vec![0], Scope::Ipv6, 0));
        script.world.run_for(seconds(8))?;
        script.world.second_defect = Some(deaf(deaf_racks.to_vec(), Scope::Peers, 0));
        story(script)?;
        script.world.muted.clear();
        (script.world.defect, script.world.second_defect) = (None, None);
        script.world.run_for(seconds(45))?;
        let open = script.open_racks();
        require!(open.len() == RACKS, "I15", "only {open:?} announce");
        Ok(())
    });
}

/// The others were last heard through the rack that has withdrawn.
#[test]
fn a_silent_peer_that_has_it_withdraw_leaves_no_other_at_a_deaf_rack() {
    for rack in [1, 2] {
        tell_without_ipv6(&[rack], |script| {
            script.world.muted.push(3);
            script.world.run_for(seconds(35))
        });
    }
}

/// The only rack that works has to come back.
#[test]
fn nor_at_two_deaf_racks() {
    tell_without_ipv6(&[1, 2], |script| {
        script.world.muted.push(3);
        script.world.run_for(seconds(45))
    });
}

/// The silent peer has been heard through them, as if the withdrawal had helped it.
#[test]
fn nor_when_both_go_deaf_later() {
    tell_without_ipv6(&[], |script| {
        script.world.muted.push(3);
        script.world.run_for(seconds(25))?;
        script.world.muted.clear();
        script.world.run_for(seconds(25))?;
        require!(script.entry(0) != Some(0), "the story", "it announces");
        script.world.second_defect = Some(deaf(vec![1, 2], Scope::Peers, 0));
        script.world.run_for(seconds(25))
    });
}

/// If one peer could bring it back, one pretender could keep sending the others' packets to its fault.
/// A known issue: see journal/bugs/ingress/bug-200-rack-without-one-ip-version.md.
#[test]
#[should_panic(expected = "lost its session")]
fn nor_a_lone_peer_whose_flow_both_others_lose() {
    tell_without_ipv6(&[], |script| {
        script.world.muted.push(3);
        script.world.run_for(seconds(25))?;
        script.world.muted.clear();
        script.world.run_for(seconds(25))?;
        let flow = Scope::FlowToVip(script.world.peers[0].profile.end());
        script.world.second_defect = Some(deaf(vec![1, 2], flow, 0));
        script.world.run_for(seconds(25))
    });
}

/// Its fault is real, and the peer that it hits was last heard elsewhere.
#[test]
fn a_rack_without_ipv6_withdraws_again_each_time_that_two_pretenders_bring_it_back() {
    tell_without_ipv6(&[], |script| {
        let flow = Scope::FlowToVip(script.world.peers[0].profile.end());
        script.world.second_defect = Some(deaf(vec![0], flow, 0));
        for _ in 0..3 {
            script.world.run_for(seconds(12))?;
            require!(script.entry(0) != Some(0), "I15", "it announces");
            script.world.muted = vec![1, 2];
            script.run_until("its return", |it| {
                it.fabric.open_racks(Family::Ipv4, it.now).contains(&0)
            })?;
            script.world.muted.clear();
        }
        script.world.run_for(seconds(12))
    });
}

/// The others still get it back when they need it.
#[test]
fn two_pretenders_bring_a_rack_without_ipv6_back_only_three_times() {
    tell_without_ipv6(&[], |script| {
        let mut flaps = [0; RACKS];
        for _ in 0..8 {
            script.world.muted = vec![1, 2];
            script.world.flap(8)?;
            script.count_flaps(seconds(5), &mut flaps)?;
            script.world.muted.clear();
            script.count_flaps(seconds(3), &mut flaps)?;
        }
        require!(flaps[0] == 4, "I15", "the racks withdrew {flaps:?} times");
        script.world.run_for(seconds(45))?;
        script.world.second_defect = Some(deaf(vec![1, 2], Scope::Peers, 0));
        script.world.run_for(seconds(15))?;
        script.world.second_defect = None;
        // The other racks' trials have grown long meanwhile: each after the third doubles their 20 s.
        script.world.run_for(seconds(160))?;
        let longest_s = |rack: usize| 20 << (flaps[rack] + 1).saturating_sub(3).min(6);
        for waited_s in 160.. {
            let open = script.open_racks();
            if [1, 2]
                .iter()
                .all(|it| open.contains(it) || waited_s >= longest_s(*it))
            {
                break;
            }
            script.world.run_for(seconds(1))?;
        }
        Ok(())
    });
}

/// A lone rack cannot be tried.
#[test]
fn a_rack_without_ipv6_comes_back_when_only_one_other_is_left() {
    tell_without_ipv6(&[], |script| {
        script.world.muted.push(3);
        script.world.run_for(seconds(25))?;
        script.world.muted.clear();
        require!(script.entry(0) != Some(0), "the story", "it announces");
        script.kill(1);
        script.world.run_for(seconds(2))?;
        require!(script.entry(0) == Some(0), "I15", "it stays withdrawn");
        script.start_all()
    });
}

/// It has forgotten the accusation, and the peer was last heard elsewhere.
#[test]
fn a_rack_without_ipv6_is_tried_again_after_a_restart() {
    tell_without_ipv6(&[], |script| {
        let flow = Scope::FlowToVip(script.world.peers[0].profile.end());
        script.world.second_defect = Some(deaf(vec![0], flow, 0));
        script.world.run_for(seconds(12))?;
        script.kill(0);
        script.world.run_for(seconds(12))?;
        script.start_all()?;
        script.world.run_for(seconds(25))
    });
}

#[test]
fn a_rack_that_loses_ipv6_on_trial_does_not_announce_ipv4_again() {
    for lead in [1, 4] {
        tell(3, routed, |script| {
            script.world.run_for(seconds(2))?;
            script.world.second_defect = Some(deaf(vec![0], Scope::Peers, 0));
            script.world.run_for(seconds(lead))?;
            script.world.defect = Some(deaf(vec![0], Scope::Ipv6, 0));
            script.world.run_for(seconds(30))?;
            (script.world.defect, script.world.second_defect) = (None, None);
            script.world.run_for(seconds(20))
        });
    }
}

/// Any of the three may be the faulty one, and those that have just come back are tried first.
/// A limit: see journal/bugs/ingress/bug-131-lone-peer-after-a-futile-trial.md.
#[test]
#[should_panic(expected = "lost its session")]
fn so_is_one_whose_fault_begins_as_two_racks_come_back() {
    let patient = |plan: &mut Plan| {
        routed(plan);
        (plan.peers[2..].iter_mut()).for_each(|peer| peer.hold_time = 30);
    };
    tell(3, patient, |script| {
        script.world.run_for(seconds(2))?;
        for (has_carrier, racks) in [(false, 1), (true, RACKS)] {
            script.world.run_for(seconds(5))?;
            (0..2).try_for_each(|node| script.set_carrier(node, has_carrier))?;
            script.run_until("the routes' change", |it| {
                it.fabric.open_racks(Family::Ipv4, it.now).len() == racks
            })?;
        }
        script.world.run_for(millis(500))?;
        let flow = Scope::FlowToVip(script.world.peers[5].profile.end());
        script.world.defect = Some(deaf(vec![2], flow, 0));
        script.world.run_for(seconds(40))?;
        script.world.defect = None;
        Ok(())
    });
}

/// Two peers stay silent until then, as dead ones would.
#[test]
fn the_last_rack_drains_while_the_others_are_on_trial() {
    tell(3, routed, |script| {
        script.world.run_for(seconds(2))?;
        let is_apart = |&peer: &usize| script.entry(peer) != script.entry(3);
        let other = (2..6).find(is_apart).expect("a peer behind another rack");
        script.world.muted = vec![3, other];
        script.run_until("two trials", |it| {
            it.fabric.open_racks(Family::Ipv4, it.now).len() == 1
        })?;
        let node = script.open_racks()[0];
        let id = script.world.machines[node].id;
        script.order(node, Change::Drain(id))?;
        script.run_until("the drain", |it| {
            let map = it.machines[node].map(it.now);
            map.is_some_and(|map| map.state(id) == NodeState::Drained)
        })?;
        script.world.muted.clear();
        script.count_flaps(seconds(12), &mut [0; RACKS])?;
        script.order(node, Change::Undrain(id))
    });
}

/// Bug 434. A peer that only pretends cannot be told from a fault, but its word lapses.
#[test]
fn but_not_until_a_minute_after_trials_that_helped() {
    tell(3, routed, |script| {
        script.world.run_for(seconds(2))?;
        script.pretend(3, 2)?;
        script.pretend(3, 1)?;
        let node = script.open_racks()[0];
        let id = script.world.machines[node].id;
        script.submit(node, Change::Drain(id), Result::is_err)?;
        script.count_flaps(seconds(85), &mut [0; RACKS])?;
        script.order(node, Change::Drain(id))?;
        script.order(node, Change::Undrain(id))
    });
}
