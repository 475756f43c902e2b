//! Tells old images of this cluster's nodes, over the peers' segment, that they have been superseded (P5).
//!
//! No member may be able to call them, but they need that segment to do any harm. So every node keeps asking there whether anybody
//! has a later [secret](crate::storage::secrets) than its own, and a cluster that has proves it with the asker's secret.
//!
//! Nobody can keep the real cluster down that way: a stranger has no secret, and a removed node lacks the last one.
//! From a removal until that secret is saved, the cluster does not ask. A clone that has dropped some nodes has a later secret too,
//! so only an asker most of whose voters have been removed is answered.

use std::hash::Hasher;
use std::net::IpAddr;

use ids::NodeId;
use serde::{Deserialize, Serialize};
use siphasher::sip128::{Hasher128, SipHasher24};

use crate::storage::secrets::{Secret, Secrets};

/// Makes each question's answer of no use for another.
pub type Nonce = [u8; 16];

#[derive(Serialize, Deserialize)]
struct Packet {
    is_answer: bool,
    label: u64,
    nonce: Nonce,
    /// The asker's.
    voters: Vec<NodeId>,
    tag: [u8; 16],
}

/// Proof that a later secret than the one with this label has been saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Superseded(pub(crate) u64);

/// What a node asks and answers with, as of some moment.
pub struct Credentials {
    pub(crate) secrets: Secrets,
    pub(crate) voters: Vec<NodeId>,
    pub(crate) generation: Option<u64>,
    /// Only a cluster that runs may end another generation. A restarted node would end its own, at a member that lags.
    pub(crate) has_majority: bool,
}

impl Credentials {
    /// `service` is the service address. A copy of the cluster that was given another is no rival.
    pub fn question(&self, service: IpAddr, nonce: Nonce) -> Option<Vec<u8>> {
        let secret = self.secrets.exclusive()?;
        let question = self.packet(false, secret, service, nonce, &self.voters);
        Some(encode(&question))
    }

    /// The answer to a question from another generation with an earlier secret, and mostly former nodes.
    pub fn answer(&self, service: IpAddr, question: &[u8]) -> Option<Vec<u8>> {
        let asked = decode(question).filter(|it| !it.is_answer && self.has_majority)?;
        let secret = self.secrets.superseded(asked.label)?;
        let packet =
            |is_answer| self.packet(is_answer, secret, service, asked.nonce, &asked.voters);
        let removed = asked.voters.iter().filter(|it| !self.voters.contains(it));
        let is_image = removed.count() > asked.voters.len() / 2 && packet(false).tag != asked.tag;
        is_image.then(|| encode(&packet(true)))
    }

    /// What `answer` proves, if it is for the question with this `nonce`.
    pub fn verify(&self, service: IpAddr, nonce: Nonce, answer: &[u8]) -> Option<Superseded> {
        let secret = self.secrets.exclusive()?;
        let expected = self.packet(true, secret, service, nonce, &self.voters);
        (decode(answer)?.tag == expected.tag).then_some(Superseded(secret.label))
    }

    /// A question's tag only lets the asker's own generation recognise it.
    fn packet(
        &self,
        is_answer: bool,
        secret: Secret,
        service: IpAddr,
        nonce: Nonce,
        voters: &[NodeId],
    ) -> Packet {
        let generation = self.generation.filter(|_| !is_answer);
        let mut mac = SipHasher24::new_with_key(&secret.value);
        mac.write(&encode(&(is_answer, service, nonce, voters, generation)));
        Packet {
            is_answer,
            label: secret.label,
            nonce,
            voters: voters.to_vec(),
            tag: mac.finish128().as_bytes(),
        }
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("it is plain data")
}

/// Ethernet pads it.
fn decode(bytes: &[u8]) -> Option<Packet> {
    Some(postcard::take_from_bytes(bytes).ok()?.0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::settings::Stamp;

    const SERVICE: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 1));
    const NONCE: Nonce = [7; 16];

    /// Each secret stands for the replacement of all nodes.
    fn node(secrets: &[u8], generation: u64) -> Credentials {
        let mut all = Secrets::default();
        for &entropy in secrets {
            all.pending = Some(Secret::draw([entropy; 16], Stamp::CREATED));
            all.note_saved();
        }
        Credentials {
            secrets: all,
            voters: vec![NodeId(secrets.iter().map(|&it| u64::from(it)).sum())],
            generation: Some(generation),
            has_majority: true,
        }
    }

    fn is_ended_by(asker: &Credentials, other: &Credentials) -> bool {
        let question = asker.question(SERVICE, NONCE);
        let answer = question.and_then(|it| other.answer(SERVICE, &it));
        answer.is_some_and(|it| asker.verify(SERVICE, NONCE, &it).is_some())
    }

    #[test]
    fn only_a_running_cluster_with_a_later_secret_ends_another_generation() {
        let (image, real) = (node(&[1], 10), node(&[1, 2], 20));
        assert!(is_ended_by(&image, &real));
        assert!(!is_ended_by(&real, &image));
        assert!(!is_ended_by(&node(&[1], 20), &real), "a member that lags");
        assert!(!is_ended_by(&node(&[1, 2], 30), &real), "the same secret");
        assert!(
            !is_ended_by(&real, &node(&[1, 3, 4], 10)),
            "images that have removed nodes"
        );
        let restarted = Credentials {
            has_majority: false,
            ..real
        };
        assert!(!is_ended_by(&image, &restarted));
    }

    /// Bug 1932.
    #[test]
    fn a_clone_that_has_kept_half_of_the_nodes_does_not_end_the_cluster() {
        let with = |nodes: u64, secrets, generation| Credentials {
            voters: (0..nodes).map(NodeId).collect(),
            ..node(secrets, generation)
        };
        for (nodes, kept, is_ended) in [(3, 2, false), (4, 2, false), (5, 3, false), (5, 2, true)] {
            let (real, clone) = (with(nodes, &[1], 10), with(kept, &[1, 2], 20));
            assert_eq!(is_ended_by(&real, &clone), is_ended, "{kept} of {nodes}");
        }
    }

    #[test]
    fn a_cluster_believes_nobody_while_a_removed_node_has_its_last_secret() {
        let (mut real, removed) = (node(&[1], 10), node(&[1, 9], 20));
        let answer = removed.answer(SERVICE, &real.question(SERVICE, NONCE).unwrap());
        real.secrets.is_due = true;
        assert_eq!(real.verify(SERVICE, NONCE, &answer.unwrap()), None);
        (real.secrets.is_due, real.secrets.pending) = (false, removed.secrets.required());
        assert!(!is_ended_by(&real, &removed));
    }

    #[test]
    fn an_answer_counts_only_for_its_question_and_its_service_address() {
        let (image, real) = (node(&[1], 10), node(&[1, 2], 20));
        let question = image.question(SERVICE, NONCE).unwrap();
        let answer = real.answer(SERVICE, &question).unwrap();
        let elsewhere = real.answer([192, 0, 2, 2].into(), &question).unwrap();
        assert_eq!(image.verify(SERVICE, [8; 16], &answer), None);
        for wrong in [&question[..], &elsewhere, &answer[..answer.len() - 1], &[]] {
            assert_eq!(image.verify(SERVICE, NONCE, wrong), None);
        }
        assert_eq!(real.answer(SERVICE, &answer), None);
    }
}
