//! What a client may be sent, as docs/architecture.md has it. It knows only when each message was sent
//! and acknowledged, and what the clients read.

use super::*;

impl World {
    /// What one ordinary reflector would have sent a client, had it taken in just `cut`.
    pub(super) fn view(&self, client: usize, prefix: usize, cut: Cut) -> Vec<Name> {
        let all = (0..SOURCES).flat_map(|at| self.paths(at, cut[at])[prefix]);
        let mut ranked = Vec::from_iter(all.flatten());
        ranked.sort_unstable_by_key(|it| (it.hops, it.name));
        ranked.truncate(self.clients[client].depth());
        ranked.retain(|it| ![it.is_hidden, it.name.0 == LISTENING_SOURCE][client]);
        let mut names = Vec::from_iter(ranked.iter().map(|it| it.name));
        names.sort_unstable();
        names
    }

    /// A cut is possible at a moment if it has all that was acknowledged by then, and nothing sent later.
    /// A withdrawal needs a possible cut that has the withdrawn route's announcement, and gives no path.
    fn is_justified(&self, client: usize, prefix: usize, (source, number): Name) -> bool {
        let count = |is_in: &dyn Fn(&Sent) -> bool| {
            (self.nodes.each_ref()).map(|node| node.sent.partition_point(is_in))
        };
        let sends = self.nodes.iter().flat_map(|node| &node.sent);
        sends.map(|it| it.sent_at).any(|moment| {
            let mut least = count(&|it| it.acked_at < moment);
            least[source] = least[source].max(number);
            let mut cuts = cuts(least, count(&|it| it.sent_at <= moment));
            cuts.any(|cut| self.view(client, prefix, cut).is_empty())
        })
    }

    pub(super) fn judge(
        &mut self,
        client: usize,
        (prefix, id): (usize, u32),
        name: Option<Name>,
    ) -> Result<(), Failure> {
        let adj_rib_out = &mut self.clients[client].adj_rib_out[prefix];
        let held = match name {
            Some(name) => adj_rib_out.insert(id, (name, false)),
            None => adj_rib_out.remove(&id),
        };
        let (held, is_bare) = (held.map(|it| it.0), adj_rib_out.is_empty());
        if is_bare && held.is_some_and(|held| !self.is_justified(client, prefix, held)) {
            return Err(Failure::Gap);
        }
        // All that a client reads must be the views of rising cuts, possible or not.
        let all = self.nodes.each_ref().map(|it| it.sent.len());
        // Several paths change one message at a time, and one that goes says little of the cut.
        let says_little = name.is_none() && !(is_bare && held.is_some());
        if says_little || all.iter().sum::<usize>() > 20 {
            return Ok(());
        }
        let follows = |cut: &Cut, earlier: &Cut| (0..SOURCES).all(|at| cut[at] >= earlier[at]);
        let fits = |view: Vec<Name>| name.map_or(view.is_empty(), |it| view.contains(&it));
        let (before, mut least) = (&self.clients[client].explained[prefix], Vec::new());
        for cut in cuts([0; SOURCES], all) {
            if before.iter().any(|it| follows(&cut, it))
                && !least.iter().any(|it| follows(&cut, it))
                && fits(self.view(client, prefix, cut))
            {
                least.push(cut);
            }
        }
        let is_explained = !least.is_empty();
        self.clients[client].explained[prefix] = least;
        is_explained.then_some(()).ok_or(Failure::StepBack)
    }
}

fn cuts(least: Cut, most: Cut) -> impl Iterator<Item = Cut> {
    let first = (0..SOURCES)
        .all(|at| least[at] <= most[at])
        .then_some(least);
    std::iter::successors(first, move |&(mut cut)| {
        let at = (0..SOURCES).find(|&at| cut[at] < most[at])?;
        cut[..at].copy_from_slice(&least[..at]);
        cut[at] += 1;
        Some(cut)
    })
}
