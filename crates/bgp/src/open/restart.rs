//! The capabilities for graceful restart (RFC 4724, RFC 8538) and long-lived graceful restart (RFC 9494).

use serde::{Deserialize, Serialize};

use super::capabilities::{families_with, family_entries};
use crate::{ByFamily, Families, Family, Reader};

const RESTARTING: u16 = 0x8000;
const NOTIFICATION: u16 = 0x4000;
const FORWARDING_KEPT: u8 = 0x80;

/// The graceful restart capability. The default is that of a speaker that only helps others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GracefulRestart {
    /// The speaker has just restarted.
    pub restarting: bool,
    /// The N bit: routes may also be kept after a NOTIFICATION, or when the hold timer expires.
    pub notification: bool,
    /// How long its routes should be kept when the session drops, in seconds.
    pub restart_time: u16,
    /// The families whose routes should be kept.
    pub families: Families,
    /// Those of them that it went on forwarding while it restarted.
    pub forwarding: Families,
    /// The long-lived capability, which means nothing without this one.
    pub long_lived: Option<LongLived>,
}

/// The long-lived graceful restart capability. With no times, it says that the speaker takes stale routes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LongLived {
    /// How long its routes should be kept after the Restart Time, in seconds.
    pub stale_time: ByFamily<u32>,
    /// The families that it went on forwarding while it restarted.
    pub forwarding: Families,
}

impl GracefulRestart {
    /// The Restart Time has twelve bits.
    pub const LONGEST_TIME: u16 = 0x0fff;

    /// How long a family's routes should be kept after the Restart Time, in seconds.
    pub fn stale_time(&self, family: Family) -> u32 {
        self.long_lived.map_or(0, |it| it.stale_time[family])
    }

    /// The families whose routes should be kept, by either capability.
    pub fn kept_families(&self) -> Families {
        (self.families).union(self.long_lived.unwrap_or_default().families())
    }

    pub(super) fn encode(self) -> Vec<u8> {
        let head = (u16::from(self.restarting) * RESTARTING)
            | (u16::from(self.notification) * NOTIFICATION)
            | self.restart_time.min(Self::LONGEST_TIME);
        let mut value = head.to_be_bytes().to_vec();
        for family in self.families.iter() {
            value.extend(family.numbers());
            value.push(u8::from(self.forwarding.contains(family)) * FORWARDING_KEPT);
        }
        value
    }

    pub(super) fn decode(value: &[u8]) -> Option<GracefulRestart> {
        let mut reader = Reader::new(value);
        let head = reader.u16()?;
        let entries = family_entries(reader.rest())?;
        Some(GracefulRestart {
            restarting: head & RESTARTING != 0,
            notification: head & NOTIFICATION != 0,
            restart_time: head & Self::LONGEST_TIME,
            families: entries.clone().filter_map(|(family, _)| family).collect(),
            forwarding: families_with(entries, FORWARDING_KEPT, Families::NONE),
            long_lived: None,
        })
    }
}

impl LongLived {
    /// The Long-Lived Stale Time has three bytes.
    pub const LONGEST_TIME: u32 = 0x00ff_ffff;

    /// The families that have a time.
    pub fn families(&self) -> Families {
        (Family::ALL
            .into_iter()
            .filter(|&it| self.stale_time[it] > 0))
        .collect()
    }

    pub(super) fn encode(self) -> Vec<u8> {
        let mut value = Vec::new();
        for family in self.families().iter() {
            value.extend(family.numbers());
            value.push(u8::from(self.forwarding.contains(family)) * FORWARDING_KEPT);
            value.extend(
                &self.stale_time[family]
                    .min(Self::LONGEST_TIME)
                    .to_be_bytes()[1..],
            );
        }
        value
    }

    pub(super) fn decode(value: &[u8]) -> Option<LongLived> {
        let (entries, []) = value.as_chunks() else {
            return None;
        };
        let mut offered = LongLived::default();
        for &[high, low, safi, flags, a, b, c] in entries {
            if let Some(family) = Family::from_numbers(u16::from_be_bytes([high, low]), safi) {
                offered.stale_time[family] = u32::from_be_bytes([0, a, b, c]);
                if flags & FORWARDING_KEPT != 0 {
                    offered.forwarding.insert(family);
                }
            }
        }
        offered.forwarding = offered.forwarding.intersection(offered.families());
        Some(offered)
    }
}
