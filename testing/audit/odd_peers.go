// Peers that are unusual, but within the RFCs. Most also have their session moved.

package main

import (
	"bytes"
	"errors"
	"net/netip"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

var oddPeers = []probeCase{
	{"odd: two-byte AS numbers", twoByteNumbers},
	{"odd: no capabilities at all", noCapabilities},
	{"odd: hold time 0", holdTimeZero},
	{"odd: hold time 3", holdTimeThree},
	{"odd: one byte at a time", oneByteAtATime},
	{"odd: OPEN, KEEPALIVE and UPDATE in one write", allInOneWrite},
	{"odd: a tiny receive buffer, and ROUTE-REFRESH in mid-table", refreshInMidTable},
	{"odd: a second connection while the first lives", secondConnection},
	{"odd: a peer reboots, and comes back from another port", func(p *probe) { reboots(p, 9, 0) }},
	{"odd: a peer reboots, and comes back from the same port", func(p *probe) { reboots(p, 9, 20179) }},
	{"odd: a peer with hold time 0 reboots", func(p *probe) { reboots(p, 0, 0) }},
	{"odd: routes go with their session, however it ends", endings},
	{"odd: a peer reconnects fifty times", flapping},
	{"odd: a peer that reconnects is not sent what it had seen replaced", neverOlder},
	{"odd: 600 peers at once", crowd},
}

// RFC 6793, section 4.2.
func twoByteNumbers(p *probe) {
	sp := newClient()
	sp.twoByteAS = true
	old, modern := p.connect(sp), p.connect(newClient())
	for range 2 {
		down, up := newPrefix(), newPrefix()
		wide := func(s *session) attributes {
			return s.plain(up).with(wellKnown, attrPath, sequence(64501, 70000)).
				with(transitive, attrAggregator, u32(70000, 1))
		}
		narrow := func(s *session) attributes {
			return s.plain(up).with(wellKnown, attrPath, join([]byte{2, 2}, u16(64501), u16(asTrans))).
				with(transitive, attrAggregator, join(u16(asTrans), u32(1))).
				with(transitive, attrPath4, sequence(64501, 70000)).with(transitive, attrAggregator4, u32(70000, 1))
		}
		modern.send(announcement(wide(modern), down))
		old.send(announcement(narrow(old).with(transitive, attrPath4, sequence(70000)), up))
		p.killOwner(old)
		p.holds(old, down, reflect(modern.speaker, narrow(modern)))
		p.holds(modern, up, reflect(old.speaker, wide(old)))
	}
}

func noCapabilities(p *probe) {
	sp := newClient()
	sp.twoByteAS, sp.noFamilies = true, true
	bare, other, witness := p.connect(sp), p.connect(newClient()), p.connect(newClient())
	p.killOwner(bare)
	p.passes(bare, other, newPrefix())
	p.lacks(other, bare, p.passes(other, witness, newPrefix6()))
}

func holdTimeZero(p *probe) {
	sp := newClient()
	sp.hold = 0
	silent, other := p.connect(sp), p.connect(newClient())
	prefix := p.passes(silent, other, newPrefix())
	p.killOwner(silent)
	p.passes(other, silent, newPrefix())
	p.holds(other, prefix, reflect(sp, sp.plain(prefix)))
	for _, a := range silent.soFar().arrivals {
		p.check(kindOf(a.msg) != typeKeepalive, "a KEEPALIVE came at %v", a.at)
	}
}

func holdTimeThree(p *probe) {
	sp := newClient()
	sp.hold = 3
	hasty, other := p.connect(sp), p.connect(newClient())
	p.killOwner(hasty)
	prefix := p.passes(hasty, other, newPrefix())
	hasty.writing.Lock()
	defer hasty.writing.Unlock()
	p.endsWith(hasty, notification{4, 0})
	p.holds(other, prefix, nil)
}

func oneByteAtATime(p *probe) {
	sp := newClient()
	sp.byteAtATime = true
	slow, other := p.connect(sp), p.connect(newClient())
	sent := make(chan []netip.Prefix)
	go func() { sent <- sendTable(slow, 30) }()
	p.killOwner(slow)
	p.holdsAll(other, <-sent)
}

func allInOneWrite(p *probe) {
	eager, other, prefix := p.dial(newClient()), p.connect(newClient()), newPrefix()
	eager.send(join(eager.openMessage(), keepalive, announcement(eager.plain(prefix), prefix)))
	p.holds(other, prefix, reflect(eager.speaker, eager.plain(prefix)))
}

func refreshInMidTable(p *probe) {
	const size = 5000
	source := p.connect(newClient())
	all := sendTable(source, size)
	p.holdsAll(p.connect(newClient()), all)
	sp := newClient()
	sp.receiveBuffer, sp.nap = 1, new(atomic.Int64)
	sp.nap.Store(int64(time.Millisecond))
	tiny := p.connect(sp)
	await(patience, func() bool { return len(tiny.soFar().arrivals) > 100 })
	before := len(tiny.soFar().arrivals)
	tiny.send(join(message(typeRefresh, []byte{0, 1, 0, 1}), message(typeRefresh, []byte{0, 25, 0, 70})))
	p.killOwner(tiny)
	sp.nap.Store(0)
	// What it had before it asked is forgotten: all of it must come again.
	tiny.mu.Lock()
	tiny.arrivals = tiny.arrivals[before:]
	tiny.mu.Unlock()
	p.holdsAll(tiny, all)
}

// RFC 4271, section 6.8: the established session stays.
func secondConnection(p *probe) {
	first, other := p.connect(newClient()), p.connect(newClient())
	prefix := p.passes(first, other, newPrefix())
	second, err := first.speaker.connect()
	if !p.check(err != nil, "both are established") {
		second.close()
	}
	p.passes(other, first, newPrefix())
	p.holds(other, prefix, reflect(first.speaker, first.plain(prefix)))
}

// vanish forgets the connection without a word, as a reboot does.
func (s *session) vanish() (err error) {
	const tcpRepair = 19
	raw, _ := s.conn.SyscallConn()
	raw.Control(func(fd uintptr) { err = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, tcpRepair, 1) })
	s.close()
	return err
}

func (p *probe) reconnect(sp speaker) *session {
	var s *session
	var err error
	await(patience, func() bool {
		s, err = sp.connect()
		return err == nil
	})
	p.need(err)
	p.sessions = append(p.sessions, s)
	return s
}

func reboots(p *probe, hold, port int) {
	sp := newClient()
	sp.hold, sp.port = hold, port
	other := p.connect(newClient())
	before := p.connect(sp)
	stale := p.passes(before, other, newPrefix())
	time.Sleep(300 * time.Millisecond)
	p.need(before.vanish())
	p.passes(p.reconnect(sp), other, newPrefix())
	p.holds(other, stale, nil)
}

func endings(p *probe) {
	other := p.connect(newClient())
	for _, end := range []func(*session){
		func(s *session) { s.conn.CloseWrite() },
		func(s *session) { s.conn.SetLinger(0); s.close() },
		func(s *session) { s.send(message(typeNotification, []byte{6, 2})) },
		func(s *session) { s.send(keepalive[:10]); s.close() },
	} {
		sp := newClient()
		sp.hold = 0 // so that no timer can do the job
		s := p.connect(sp)
		v4, v6 := p.passes(s, other, newPrefix()), p.passes(s, other, newPrefix6())
		end(s)
		p.holds(other, v4, nil)
		p.holds(other, v6, nil)
	}
}

// The end of an old session must not take away what the next one announces.
func flapping(p *probe) {
	sp, other, kept := newClient(), p.connect(newClient()), newPrefix()
	var gone []netip.Prefix
	for range 50 {
		s := p.reconnect(sp)
		gone = append(gone, newPrefix())
		s.send(announcement(sp.plain(kept), kept, gone[len(gone)-1]))
		s.close()
	}
	last := p.reconnect(sp)
	p.passes(last, other, kept)
	for _, prefix := range gone {
		p.holds(other, prefix, nil)
	}
	p.passes(last, other, newPrefix())
	p.holds(other, kept, reflect(sp, sp.plain(kept)))
}

// P4 speaks of a peer, not of a session.
func neverOlder(p *probe) {
	from, sp := p.connect(newClient()), newClient()
	sendTable(from, 5000)
	prefix := p.passes(from, p.connect(newClient()), newPrefix())
	withMED := func(med uint32) attributes { return from.plain(prefix).with(optional, attrMED, u32(med)) }
	from.send(announcement(withMED(0), prefix))
	neighbour := client(100, 0)
	for n, owner := 1, ownerAt(sp); ownerAt(neighbour) != owner; n++ {
		neighbour = client(100, n)
	}
	p.connect(neighbour)
	for seen := range uint32(10) {
		s := p.reconnect(sp)
		p.holds(s, prefix, reflect(from.speaker, withMED(seen)))
		from.send(announcement(withMED(seen+1), prefix))
		p.holds(s, prefix, reflect(from.speaker, withMED(seen+1)))
		s.close()
		for _, a := range s.soFar().arrivals {
			if u, _ := parseUpdate(a.msg); seen > 0 && slices.Contains(u.announced, prefix) {
				p.check(bytes.Compare(u.attrs.get(attrMED), u32(seen)) >= 0, "version %x after %d", u.attrs.get(attrMED), seen)
			}
		}
	}
}

func crowd(p *probe) {
	const size = 600
	peers, errs, all := make([]*session, size), make([]error, size), make([]netip.Prefix, size)
	var connecting crew
	for i := range peers {
		sp := newClient()
		all[i] = newPrefix()
		connecting.start(func() {
			if peers[i], errs[i] = sp.connect(); errs[i] == nil {
				peers[i].send(announcement(sp.plain(all[i]), all[i]))
			}
		})
	}
	connecting.Wait()
	p.need(errors.Join(errs...))
	p.sessions = append(p.sessions, peers...)
	p.killOwner(peers[0])
	last := p.passes(p.connect(newClient()), peers[0], newPrefix())
	for i, s := range peers {
		p.holdsAll(s, append([]netip.Prefix{last}, append(all[:i:i], all[i+1:]...)...))
	}
}
