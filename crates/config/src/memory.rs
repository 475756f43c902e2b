//! The settings that bound what peers may make the nodes hold.

use crate::check::{Checked, require};
use crate::file;

/// Below this, a node's buffers and caches would leave no room for routes.
pub const LEAST_MEMORY_BYTES: usize = 256 << 20;

/// Room for a full table with several paths to each prefix.
pub(crate) const DEFAULT_MAX_PREFIXES: u32 = 8_000_000;
const DEFAULT_WARNING_PERCENT: u8 = 80;
/// Long enough that a peer which cannot mend itself causes little churn, and short enough that one
/// which has needs no operator.
pub(crate) const DEFAULT_HOLD_DOWN_S: u32 = 300;

pub(crate) fn budget_bytes(written: &file::Memory) -> Checked<Option<usize>> {
    let Some(mib) = &written.budget_mib else {
        return Ok(None);
    };
    let bytes = (**mib as usize) << 20;
    let problem = "a node's buffers would leave no room for routes";
    let remedy = format!("use {} or more, or leave it out", LEAST_MEMORY_BYTES >> 20);
    require(bytes >= LEAST_MEMORY_BYTES, mib, problem, &remedy)?;
    Ok(Some(bytes))
}

pub(crate) fn max_prefixes(group: &file::Group) -> Checked<u32> {
    let Some(limit) = &group.max_prefixes else {
        return Ok(DEFAULT_MAX_PREFIXES);
    };
    let remedy = "raise it, or leave it out";
    require(**limit > 0, limit, "this allows no prefix at all", remedy)?;
    Ok(**limit)
}

pub(crate) fn max_prefixes_in(
    group: &file::Group,
    families: bgp::Families,
) -> Checked<Vec<(bgp::Family, u32)>> {
    let check = |(&family, limit): (&bgp::Family, &file::At<u32>)| {
        let problem = format!("the group does not have the family {family}");
        let remedy = "add it to the group's `families`, or remove this limit";
        require(families.contains(family), limit, &problem, remedy)?;
        Ok((family, **limit))
    };
    let unlisted = Some(bgp::Family::RtConstrain)
        .filter(|it| families.contains(*it) && !group.max_prefixes_in.contains_key(it));
    let usual = unlisted.map(|it| Ok((it, crate::rt_constrain::DEFAULT_MEMBERSHIPS)));
    (group.max_prefixes_in.iter().map(check).chain(usual)).collect()
}

pub(crate) fn warn_at_prefixes(group: &file::Group) -> Checked<u32> {
    let written = group.max_prefixes_warning.as_ref();
    if let Some(percent) = written {
        let (problem, remedy) = ("this is a percentage of `max_prefixes`", "use 1 to 100");
        require((1..=100).contains(&**percent), percent, problem, remedy)?;
    }
    let percent = written.map_or(DEFAULT_WARNING_PERCENT, |percent| **percent);
    Ok((u64::from(max_prefixes(group)?) * u64::from(percent)).div_ceil(100) as u32)
}
