//! Import and the decision process, written as plainly as can be, for the model to compare with.

use std::cmp::Reverse;

use super::*;

/// A route after import, before reflection.
#[derive(Clone)]
pub(super) struct Accepted {
    pub(super) from: Source,
    pub(super) path_id: u32,
    pub(super) attrs: Attributes,
}

pub(super) fn import(from: &Source, to: Prefix, attrs: &Attributes) -> Option<Attributes> {
    let mut attrs = attrs.clone();
    if from.role == Role::Ebgp {
        let to = names::prefix_in(to);
        if to.address().is_ipv4() && to.len() > 24 {
            return None;
        }
        attrs.local_pref = attrs.communities.contains(&PREFERRED).then_some(120);
        (attrs.originator_id, attrs.cluster_list) = (None, Vec::new());
    }
    attrs.local_pref = attrs.local_pref.or(Some(100));
    let looped = attrs.as_path.asns().any(|asn| asn == OWN_AS)
        || attrs.originator_id == Some(ROUTER_ID)
        || attrs.cluster_list.contains(&CLUSTER_ID);
    (!looped).then_some(attrs)
}

pub(super) type Chosen = (IpAddr, Attributes);

/// Takes the best path out of `paths`.
pub(super) fn take_best(paths: &mut Vec<Accepted>, far_is_near: bool) -> Option<Chosen> {
    let early = |p: &Accepted| {
        (
            Reverse(p.attrs.local_pref),
            p.attrs.as_path.asns().count(),
            p.attrs.origin,
        )
    };
    let neighbour = |p: &Accepted| p.attrs.as_path.asns().next().unwrap_or(p.from.asn);
    let med = |p: &Accepted| p.attrs.med.unwrap_or(0);
    let originator = |p: &Accepted| p.attrs.originator_id.unwrap_or(p.from.router_id);
    let beats = |q: &Accepted, p: &Accepted| {
        early(q) < early(p)
            || (early(q) == early(p) && neighbour(q) == neighbour(p) && med(q) < med(p))
    };
    let (best, _) = paths
        .iter()
        .enumerate()
        .filter(|(_, p)| !paths.iter().any(|q| beats(q, p)))
        .min_by_key(|(_, p)| {
            let (internal, far) = (p.from.role != Role::Ebgp, p.attrs.next_hop == FAR_NEXT_HOP);
            (
                internal,
                far != far_is_near,
                originator(p),
                p.attrs.cluster_list.len(),
                p.from.address,
                p.path_id,
            )
        })?;
    let best = &paths.remove(best);
    let mut attrs = best.attrs.clone();
    if best.from.role != Role::Ebgp {
        attrs.originator_id = Some(originator(best));
        attrs.cluster_list.insert(0, CLUSTER_ID);
    }
    Some((best.from.address, attrs))
}
