//! What a node without a cluster waits for, in the operator's words, and the command that helps.

use ids::NodeId;

use crate::bootstrapping::Hold;
use crate::local::Local;
use crate::membership::bootstrap::{self, Lack};
use crate::settings::Stamp;

const RECOVER: &str = "`stratus cluster recover --without`";
pub(super) const OUTDATED: &str = "a node that this cluster does not list has saved a newer \
    configuration than the cluster was created from; stop all nodes, and repeat the command that \
    created it on the node that says so";

/// A sentence that goes on from the node's name. None if it is in a generation, and merely cut off from most nodes.
pub(super) fn why(local: &Local) -> Option<String> {
    let (survey, cluster) = (local.survey(), local.disk.cluster());
    let (known, voters) = (survey.known, &survey.known.voters);
    let hello = |node| Some(local.neighbours.present(node, survey.now)?.1);
    let is_heard = |node| node == local.node || hello(node).is_some();
    let names = |test: &dyn Fn(NodeId) -> bool| {
        Vec::from_iter(voters.all().filter(|it| test(it.0)).map(|it| it.1)).join(", ")
    };
    let (heard, unheard) = (names(&is_heard), names(&|it| !is_heard(it)));
    let hears_a_leader = (local.neighbours.all_present(survey.now)).any(|(_, it)| it.led);
    if survey.generation.is_some() {
        let is_stuck = !hears_a_leader && !unheard.is_empty() && voters.has_majority(is_heard);
        return is_stuck.then(|| {
            format!(
                "waits for {unheard}: {heard} hear each other, but have elected no leader, which \
                 they cannot if one has restarted; start the rest, or if they are gone for good, \
                 see {RECOVER}"
            )
        });
    }
    let refusing = names(&|it| hello(it).is_some_and(|it| it.hold == Some(Hold::HasNewer)));
    let held = names(&|it| hello(it).is_some_and(|it| it.hold.is_some()));
    let newer = names(&|it| hello(it).is_some_and(|it| it.known > known.stamp));
    let lack = bootstrap::check(known.stamp, voters, |node| survey.answer(node));
    Some(match (survey.hold, lack) {
        (Some(Hold::HasNewer), _) if local.disk.is_unrelated() => format!(
            "has the disk of another cluster than {cluster} was created from; if this disk is the \
             real one, stop all nodes and repeat the command here; if it is a bench's, stop this \
             node, move its `state` aside, and start it again"
        ),
        (Some(Hold::HasNewer), _) => format!(
            "has saved a newer configuration than cluster {cluster} was created from, or another \
             one; stop all nodes, and repeat the command that created it, either here and from \
             this node's `state`, or with --discard-newer"
        ),
        (Some(Hold::Outdated), _) => format!("waits, as {OUTDATED}"),
        _ if local.disk.has_seen_forgery() && !newer.is_empty() => format!(
            "refuses the configuration of {newer}, which does not follow from its own, and may have \
             been forged with a removed node's key; keep removed machines away, and empty the data \
             folder of whichever node has the wrong configuration"
        ),
        _ if hears_a_leader => "is joining the cluster".into(),
        _ if local.obstacle.is_some() => local.obstacle.clone()?,
        (Some(Hold::Superseded), _) => {
            "has been removed, or its name has moved to another address, say the members of its \
             cluster; see `stratus node add`, or stop it and empty its data folder"
                .into()
        }
        _ if known.stamp == Stamp::default() => format!(
            "has no saved configuration of cluster {cluster}, and has been sent none; start the \
             other nodes with that `id`, or see `stratus node add` if this one is new; if every \
             disk is lost, restore a backup with `stratus cluster create --from`{}",
            (local.disk.other_cluster()).map_or(String::new(), |it| format!(
                ". Its disk is that of cluster {it}, so first check the `id` in its file; if a \
                 recovery did not list this node, its disk may be the newer one, so stop all nodes, and \
                 repeat that command here"
            ))
        ),
        _ if !refusing.is_empty() => format!(
            "waits for {refusing}, which has saved a newer configuration than this cluster was \
             created from, or another one; its log says what to do"
        ),
        (_, Err(Lack::Answers { needed, of })) => format!(
            "waits for {unheard}: {needed} of the {of} nodes must run to form the cluster, as one \
             disk may be out of date, and it hears only {heard}; start the rest, with `id = \
             \"{cluster}\"` in their files, or if they are gone for good, see {RECOVER}"
        ),
        (_, Err(Lack::Records { needed, of })) => format!(
            "waits, as too few disks have the configuration: it takes {needed} of {of} to be sure \
             of the newest; start any node that does not run, or else stop all, and run `stratus \
             cluster create --from` with the `state` of one that has it"
        ),
        (_, Err(Lack::Standalone)) => format!(
            "waits, as its disk says that the cluster is only {heard}, and that node's file does \
             not; start any other node; if all run, or there is none, put `standalone = true` under \
             [cluster] in that file, and if nodes have been added, delete it again once that node serves"
        ),
        (_, Err(Lack::Id)) => format!(
            "waits, as no file of {heard} can be read, and a restore may have replaced cluster \
             {cluster}; install the file, with the present `id`, and restart the node"
        ),
        (_, Ok(())) if known.stamp.is_first() && !held.is_empty() => {
            format!("is forming the cluster, and waits for {held}; if that lasts, ask there why")
        }
        (_, Ok(())) => "is forming the cluster".into(),
    })
}
