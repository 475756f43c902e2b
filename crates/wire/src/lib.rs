//! The interface of the port. The bodies follow.
#![allow(missing_docs, unused_variables)]
use bytes::Bytes;
use smallvec::SmallVec;
use std::{
    collections::VecDeque,
    net::{IpAddr, SocketAddr},
    time::Instant,
};
use tcp::{Segment, Transmit};
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct Mac(pub [u8; 6]);
#[derive(Clone, Debug)]
pub struct Frame {
    pub head: SmallVec<[u8; 128]>,
    pub payload: SmallVec<[Bytes; 4]>,
}
impl Frame {
    pub fn to_vec(&self) -> Vec<u8> {
        todo!()
    }
}
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Layout {
    pub mac: Mac,
    pub addresses: Vec<IpAddr>,
    pub gateways: Vec<IpAddr>,
    pub on_link: Vec<ipnet::IpNet>,
}
#[allow(clippy::large_enum_variant)]
pub enum Inbound<'a> {
    Tcp(Packet<'a>),
    TooBig {
        peer: IpAddr,
        local: SocketAddr,
        remote: SocketAddr,
        quoted_seq: u32,
        mtu: u16,
    },
    Other,
}
pub struct Packet<'a> {
    pub segment: Segment<'a>,
    pub ttl: u8,
}
impl Packet<'_> {
    pub fn verify(&self, md5_key: Option<&[u8]>) -> bool {
        todo!()
    }
}
pub struct Port;
impl Port {
    pub fn new(layout: Layout) -> Self {
        todo!()
    }
    pub fn set_layout(&mut self, layout: Layout) {}
    pub fn hold_doors(&mut self, doors: Vec<IpAddr>, now: Instant) {}
    pub fn receive<'a>(&mut self, frame: &'a [u8], now: Instant) -> Inbound<'a> {
        todo!()
    }
    pub fn hand_on(&self, frame: &[u8], to: Mac) -> Frame {
        todo!()
    }
    pub fn send(
        &mut self,
        t: Transmit,
        ttl: u8,
        md5_key: Option<&[u8]>,
        out: &mut VecDeque<Frame>,
        now: Instant,
    ) {
    }
    pub fn wake(
        &mut self,
        local: SocketAddr,
        remote: SocketAddr,
        oldest_unacked_seq: u32,
        out: &mut VecDeque<Frame>,
        now: Instant,
    ) {
    }
    pub fn poll_frame(&mut self, now: Instant) -> Option<Frame> {
        todo!()
    }
    pub fn deadline(&self) -> Option<Instant> {
        todo!()
    }
}
pub fn source_mac(frame: &[u8]) -> Option<Mac> {
    todo!()
}
