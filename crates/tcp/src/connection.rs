//! The interface of a connection. The bodies follow.
#![allow(missing_docs, unused_variables)]
use crate::*;
use bytes::Bytes;
use std::{net::SocketAddr, time::Instant};
#[derive(Debug)]
pub struct Connection;
impl Connection {
    pub fn accept(syn: &Segment, iss: u32, s: Settings, now: Instant) -> Self {
        todo!()
    }
    pub fn connect(
        local: SocketAddr,
        remote: SocketAddr,
        iss: u32,
        s: Settings,
        now: Instant,
    ) -> Self {
        todo!()
    }
    pub fn resume(opened: Opened, at: Position, s: Settings, now: Instant) -> Self {
        todo!()
    }
    pub fn handle_segment(&mut self, seg: &Segment, now: Instant) {}
    pub fn handle_too_big(&mut self, quoted_seq: u32, mtu: u16, now: Instant) {}
    pub fn poll_event(&mut self) -> Option<Event> {
        todo!()
    }
    pub fn commit_open(&mut self) {}
    pub fn commit_input(&mut self, upto: u64) {}
    pub fn commit_peer_fin(&mut self) {}
    pub fn set_receive_limit(&mut self, upto: u64) {}
    pub fn send(&mut self, bytes: Bytes) {}
    pub fn close(&mut self) {}
    pub fn abort(&self) -> Transmit {
        todo!()
    }
    pub fn poll_transmit(&mut self, now: Instant) -> Option<Transmit> {
        todo!()
    }
    /// Call after `poll_transmit` has returned `None`, and pass each result to `Port::wake`.
    pub fn poll_wake(&mut self) -> Option<u32> {
        todo!()
    }
    pub fn deadline(&self) -> Option<Instant> {
        todo!()
    }
    pub fn local(&self) -> SocketAddr {
        todo!()
    }
    pub fn remote(&self) -> SocketAddr {
        todo!()
    }
    pub fn acked(&self) -> u64 {
        todo!()
    }
    pub fn unsent(&self) -> u64 {
        todo!()
    }
    pub fn committed_input(&self) -> u64 {
        todo!()
    }
    pub fn stats(&self) -> Stats {
        todo!()
    }
}
