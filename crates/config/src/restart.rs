//! The settings for outliving a restart of the whole cluster (RFC 4724, RFC 8538, RFC 9494).

use bgp::{ByFamily, Families, GracefulRestart, LongLived};

use crate::Group;
use crate::check::{Checked, require};
use crate::file::{self, At};

/// Stale routes rank like fresh ones for this long, so they can hide a healthy second reflector's.
const DEFAULT_RESTART_TIME_S: u16 = 60;
/// A peer in a range must connect by itself, and RFC 4271 suggests that it tries every 120 s.
const DEFAULT_DEFERRAL_TIME_S: u16 = 180;

/// What graceful restart means for the router as a whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Restart {
    /// How long first tables wait for the known peers' routes, in seconds. Zero if no group asks its peers to keep ours.
    pub deferral_time: u16,
    /// The families in which some group has long-lived graceful restart. Only there does LLGR_STALE count.
    pub long_lived: Families,
}

impl Restart {
    /// Whether LLGR_STALE counts in all these families.
    pub fn heeds_stale_in(&self, families: Families) -> bool {
        families.intersection(self.long_lived) == families
    }
}

pub(crate) fn of_router<'a>(
    written: &file::Router,
    groups: impl Iterator<Item = &'a Group>,
) -> Restart {
    let (mut kept, mut long_lived) = (Families::NONE, Families::NONE);
    for offer in groups.filter_map(|it| it.graceful_restart) {
        kept = kept.union(offer.kept_families());
        long_lived = long_lived.union(offer.long_lived.unwrap_or_default().families());
    }
    let seconds = written.deferral_time.unwrap_or(DEFAULT_DEFERRAL_TIME_S);
    Restart {
        deferral_time: if kept.is_empty() { 0 } else { seconds },
        long_lived,
    }
}

/// The capability that a group offers. We forward nothing, so no restart of ours interrupts forwarding.
pub(crate) fn offer(
    group: &file::Group,
    listed: Families,
    families: Families,
) -> Checked<Option<GracefulRestart>> {
    let restart_time = match &group.restart_time {
        Some(seconds) => time(group, seconds, GracefulRestart::LONGEST_TIME)?,
        None => DEFAULT_RESTART_TIME_S,
    };
    let mut stale_time = ByFamily::all(0);
    if let Some(seconds) = &group.long_lived_stale_time {
        let seconds = time(group, seconds, LongLived::LONGEST_TIME)?;
        families.iter().for_each(|it| stale_time[it] = seconds);
    }
    for (&family, seconds) in &group.long_lived_stale_time_in {
        let problem = format!("this group does not offer {family}");
        let remedy = "add it to `families`, or leave this out";
        require(listed.contains(family), seconds, &problem, remedy)?;
        let seconds = time(group, seconds, LongLived::LONGEST_TIME)?;
        stale_time[family] = seconds * u32::from(families.contains(family));
    }
    let long_lived = (stale_time != ByFamily::all(0)).then(|| LongLived {
        stale_time,
        forwarding: families.iter().filter(|&it| stale_time[it] > 0).collect(),
    });
    let offer = match restart_time == 0 && long_lived.is_none() {
        true => GracefulRestart::default(),
        false => GracefulRestart {
            restarting: false,
            notification: true,
            restart_time,
            families,
            forwarding: families,
            long_lived,
        },
    };
    Ok(group.graceful_restart.then_some(offer))
}

fn time<T: Copy + Ord + std::fmt::Display>(
    group: &file::Group,
    seconds: &At<T>,
    longest: T,
) -> Checked<T> {
    let remedy = "set `graceful_restart = true`, or leave this out";
    require(
        group.graceful_restart,
        seconds,
        "this group has no graceful restart",
        remedy,
    )?;
    let remedy = format!("use at most {longest} seconds");
    require(
        **seconds <= longest,
        seconds,
        "an OPEN has no room for so long a time",
        &remedy,
    )?;
    Ok(**seconds)
}

#[cfg(test)]
mod tests {
    use bgp::Family;

    use super::*;
    use crate::Config;

    fn parse(keys: &str) -> Result<(Option<GracefulRestart>, Restart), String> {
        let config = Config::parse(&format!(
            "router = {{ asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }}
            peer = [{{ address = '10.0.0.1', group = 'g' }}]
            group.g = {{ role = 'client', {keys} }}"
        ));
        let config = config.map_err(|error| error.to_string())?;
        let group = &config.peer([10, 0, 0, 1].into()).unwrap().group;
        Ok((group.graceful_restart, config.restart))
    }

    #[test]
    fn a_group_asks_for_a_minute_unless_it_only_helps() {
        let (offer, router) = parse("graceful_restart = true").unwrap();
        let offer = offer.unwrap();
        assert_eq!(
            (offer.restart_time, offer.forwarding),
            (60, Families::UNICAST)
        );
        assert!(offer.notification && offer.long_lived.is_none() && router.deferral_time > 0);
        let (offer, router) = parse("graceful_restart = true, restart_time = 0").unwrap();
        assert_eq!((offer, router.deferral_time), (Some(Default::default()), 0));
    }

    #[test]
    fn a_family_can_have_a_stale_time_of_its_own_or_none() {
        let keys = "graceful_restart = true, long_lived_stale_time = 7200, \
                    long_lived_stale_time_in.ipv6 = 0";
        let (offer, router) = parse(keys).unwrap();
        assert_eq!(offer.unwrap().stale_time(Family::Ipv4), 7200);
        assert_eq!(router.long_lived, Families::only(Family::Ipv4));
    }

    #[test]
    fn times_that_cannot_be_offered_are_refused() {
        for (keys, why) in [
            ("restart_time = 9", "no graceful restart"),
            ("long_lived_stale_time = 9", "no graceful restart"),
            (
                "graceful_restart = true, restart_time = 4096",
                "at most 4095",
            ),
            (
                "graceful_restart = true, long_lived_stale_time = 16777216",
                "at most 16777215",
            ),
            (
                "graceful_restart = true, long_lived_stale_time_in.evpn = 9",
                "does not offer evpn",
            ),
        ] {
            assert!(parse(keys).unwrap_err().contains(why), "{keys}");
        }
    }
}
