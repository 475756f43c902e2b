//! Clients that keep up share one stream: what that costs, counted in work and not in time, and what a takeover makes of it.

use std::net::Ipv4Addr;

use bgp::Family;
use cluster::Lane;
use node::observe::Stats;

use super::{failures, tell};
use crate::{
    Violation,
    check::{Verdict, require},
    plan::{Plan, Profile},
    script::{Script, is_settled},
    time::{millis, seconds},
    world::{Moment, World},
};

/// All of them announce routes.
fn clients(count: u8) -> impl Fn(&mut Plan) {
    move |plan| {
        let client = |number| Profile {
            address: Ipv4Addr::new(198, 19, number, 1),
            ..plan.peers[1]
        };
        plan.peers = (0..count).map(client).collect();
    }
}

pub(super) fn stats(world: &World) -> Stats {
    Stats::sum(world.machines.iter().flat_map(|machine| {
        let workers = machine.process.iter().flat_map(|it| &it.workers);
        workers.map(|it| it.stats(machine.instant(world.now)))
    }))
}

/// What the whole cluster does for one UPDATE.
#[derive(Debug, Default)]
struct Work {
    frames_with_updates: f64,
    journal_records: f64,
    journal_messages: f64,
    feed_messages: f64,
    other_messages: f64,
}

impl Script {
    /// The clients take turns at changing a route of their own.
    fn talk(&mut self, updates: usize, pause_ms: u64) -> Result<Work, Violation> {
        let (world, mut work, share) = (&mut self.world, Work::default(), 1.0 / updates as f64);
        let records = stats(world).counters.journal_records;
        for source in (0..world.peers.len()).cycle().take(updates) {
            world.announce(source, &[world.plan.prefixes[source]])?;
            let until = world.now + millis(pause_ms);
            while world.advance(until)? {
                for (moment, _) in &world.moments {
                    match moment {
                        Moment::Update => work.frames_with_updates += share,
                        Moment::Message(Lane::Journal) => work.journal_messages += share,
                        Moment::Message(Lane::Feed) => work.feed_messages += share,
                        Moment::Message(_) => work.other_messages += share,
                        _ => {}
                    }
                }
            }
        }
        work.journal_records = stats(world)
            .counters
            .journal_records
            .saturating_sub(records) as f64
            * share;
        Ok(work)
    }

    fn withdraw_everything(&mut self) -> Verdict {
        (0..self.world.peers.len()).try_for_each(|it| self.world.withdraw_all(it))?;
        self.world.run_for(seconds(1))
    }

    fn require_little_work(&mut self) -> Verdict {
        let (work, clients) = (self.talk(100, 10)?, self.world.peers.len());
        let members = stats(&self.world).streaming_sessions as usize;
        let is_little = work.frames_with_updates <= clients as f64
            && work.frames_with_updates >= clients as f64 / 2.0
            && work.journal_records <= 12.0
            && work.journal_messages <= 42.0
            && work.feed_messages <= 10.0
            && work.other_messages <= 24.0;
        require!(
            members == clients && is_little,
            "work",
            "{members} members, and {work:?}"
        );
        Ok(())
    }
}

/// With a record for each client and pass, there would be over 60 of those.
#[test]
fn an_update_costs_a_frame_for_each_client_and_little_else_also_after_faults_and_lag() {
    let story = |script: &mut Script| {
        script.withdraw_everything()?;
        script.require_little_work()?;

        script.kill(1);
        script.world.peers[0].stalled_until = script.world.now + seconds(2);
        (script.world).act(1, |peer, at| peer.ask_for_refresh(Family::Ipv4, at))?;
        script.talk(100, 10)?;
        script.start(1);
        script.wait_until(is_settled)?;
        // Long enough for KEEPALIVEs.
        script.world.run_for(seconds(3))?;
        script.require_little_work()
    };
    let plan = |plan: &mut Plan| {
        clients(60)(plan);
        plan.peers[0].receive_buffer = 2_000;
    };
    assert_eq!(failures(0, 3, plan, story).next(), None);
}

/// One standby holds passes that the other lacks, and either may become the owner.
#[test]
fn an_owner_dies_while_only_one_standby_gets_its_passes() {
    for deaf in [1, 2] {
        tell(3, clients(8), |script| {
            script.withdraw_everything()?;
            let owner = script.owner_of(0);
            script.talk(40, 2)?;
            script.world.links.cut(owner, (owner + deaf) % 3);
            script.talk(10, 2)?;
            script.kill(owner);
            script.heal();
            script.talk(40, 10)?;
            script.start(owner);
            Ok(())
        });
    }
}

#[test]
fn a_member_that_stops_reading_leaves_and_returns_and_no_pass_is_kept_for_it() {
    let story = |script: &mut Script| {
        script.withdraw_everything()?;
        let kept = |script: &Script| stats(&script.world).memory.session_buffers_bytes;
        let idle_bytes = kept(script);
        script.world.peers[0].stalled_until = script.world.now + seconds(400);
        script.talk(3000, 1)?;
        let members = stats(&script.world).streaming_sessions;
        require!(
            members == 7,
            "I9",
            "{members} members, though one of 8 reads nothing"
        );

        (script.world).act(0, |peer, at| peer.stalled_until = at.now)?;
        script.world.run_for(seconds(2))?;
        let (members, bytes) = (stats(&script.world).streaming_sessions, kept(script));
        let is_as_before = members == 8 && bytes < idle_bytes + (32 << 10);
        require!(
            is_as_before,
            "I9",
            "{members} members keep {bytes} bytes, after {idle_bytes}"
        );
        Ok(())
    };
    assert_eq!(failures(0, 3, clients(8), story).next(), None);
}

/// The pass is held while the KEEPALIVE is on its way to the standbys. No ACK is heard, so the next owner sends both again.
#[test]
fn a_keepalive_that_meets_a_pass_has_one_place_on_every_copy() {
    let plan = |plan: &mut Plan| {
        clients(2)(plan);
        plan.latency = millis(15);
    };
    for silence_ms in (980..1100).step_by(20) {
        let story = |script: &mut Script| {
            script.withdraw_everything()?;
            script.talk(1, silence_ms)?;
            script.world.muted.push(1);
            script.talk(1, 250)?;
            let owner = script.owner_of(1);
            script.kill(owner);
            script.world.run_for(seconds(3))?;
            script.world.muted.clear();
            script.start(owner);
            Ok(())
        };
        assert_eq!(failures(0, 3, plan, story).next(), None);
    }
}

/// The dead node is suspended, taken out and replaced by joiners, and then copies everything back.
#[test]
fn members_stay_in_their_streams_while_another_node_dies_and_returns() {
    let story = |script: &mut Script| {
        script.withdraw_everything()?;
        script.talk(40, 5)?;
        let dead = script.copies(0)[1];
        let all = 0..script.world.peers.len();
        let staying = all.filter(|&peer| script.owner_of(peer) != dead).count() as u64;
        let talk_until = |script: &mut Script, holds: &dyn Fn(&World) -> bool| {
            while !holds(&script.world) {
                script.talk(4, 5)?;
                let members = stats(&script.world).streaming_sessions;
                require!(
                    members >= staying,
                    "work",
                    "{members} members, of {staying}"
                );
            }
            Ok(())
        };
        script.kill(dead);
        let renewed_at = script.world.now + seconds(3);
        talk_until(script, &|world| world.now >= renewed_at)?;
        script.start(dead);
        let returned_at = script.world.now + seconds(3);
        talk_until(script, &|world| world.now >= returned_at)?;
        script.wait_until(is_settled)
    };
    assert_eq!(failures(0, 5, clients(16), story).next(), None);
}

/// The moment that the log calls its copy whole, it is the only one. No ACK is heard, so it sends all passes again.
#[test]
fn a_joiner_carries_members_on_alone() {
    let story = |script: &mut Script| {
        script.withdraw_everything()?;
        let old = script.copies(0);
        let witness = (0..7).find(|node| !old.contains(node));
        let witness = witness.expect("seven nodes");
        script.kill(old[1]);
        // Joiners are named two seconds after a death.
        script.world.run_for(millis(1900))?;
        script.world.muted.push(0);
        let is_whole = |script: &Script, peer: usize| {
            let world = &script.world;
            let map = world.machines[witness].map(world.now).expect("it runs");
            let slot = map.slot(map.slot_of(world.plan.peers[peer].end()));
            slot.is_some_and(|slot| slot.standbys.len() >= 2)
        };
        while !(is_whole(script, 0) && is_whole(script, 1)) {
            script.talk(2, 1)?;
        }
        let members = stats(&script.world).streaming_sessions;
        require!(members == 2, "the story", "{members} members");
        script.kill(old[0]);
        script.kill(old[2]);
        script.world.run_for(millis(500))?;
        script.world.muted.clear();
        script.start_all()
    };
    for latency_ms in [1, 8] {
        let plan = |plan: &mut Plan| {
            clients(2)(plan);
            plan.latency = millis(latency_ms);
        };
        assert_eq!(failures(latency_ms, 7, plan, story).next(), None);
    }
}

/// The stream falls quiet before the member is far enough behind for a pass to tell it so.
#[test]
fn a_member_that_stops_reading_just_before_a_quiet_time_holds_up_no_joiner() {
    let story = |script: &mut Script| {
        script.world.run_for(seconds(1))?;
        script.world.peers[0].stalled_until = script.world.now + seconds(400);
        let standby = script.copies(0)[1];
        for _ in 0..20 {
            (1..8).try_for_each(|source| script.world.flap(source))?;
            script.world.run_for(millis(5))?;
        }
        script.world.run_for(seconds(1))?;
        script.kill(standby);
        script.start(standby);
        script.world.run_for(seconds(1))?;
        script.wait_at_most(seconds(10), is_settled)?;
        (script.world).act(0, |peer, at| peer.stalled_until = at.now)
    };
    let plan = |plan: &mut Plan| {
        clients(8)(plan);
        plan.peers[0].receive_buffer = 2_000;
    };
    assert_eq!(failures(0, 3, plan, story).next(), None);
}
