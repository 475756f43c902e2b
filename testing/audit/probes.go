// Probes are short exchanges with a cluster of three, each about one statement in an RFC
// or in the documents. They run one after another, and each closes the sessions that it opened.

package main

import (
	"errors"
	"fmt"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"time"
)

// The 30 s of P3 is the only limit that a probe sets.
const patience = 30 * time.Second

type probe struct {
	sessions []*session
	failures []string
}

type probeCase struct {
	name string
	run  func(*probe)
}

// runProbes runs the probes whose names begin with the word. Only a whole part excuses an open bug.
func runProbes(word string) bool {
	ran, failed, excused := 0, 0, 0
	for _, c := range slices.Concat(oddPeers, oddRoutes, extensions, transport, badInput(), settings, commands, policies, placeChanges, gaps, handOvers, disks, keys, limits, timings,
		hiddenPaths, renamings, filters, consequences, lastResorts, access, idleLosses,
		segmentAttacks, learned, spreads, caveats, crowds, apiLoads, sideEffects) {
		if !strings.HasPrefix(c.name, word) {
			continue
		}
		p, done := &probe{}, make(chan struct{})
		go func() {
			defer close(done)
			c.run(p)
		}()
		<-done
		p.closeAll()
		if ran++; p.failures == nil {
			say("ok     %s", c.name)
		} else if bug := openBug(c.name, p.failures); bug != "" && !strings.Contains(word, ":") {
			excused++
			say("open   %s: bug %s: %s", c.name, bug, strings.Join(p.failures, "; "))
		} else {
			failed++
			say("FAILED %s: %s", c.name, strings.Join(p.failures, "; "))
		}
	}
	say("%d of %d probes passed, and %d showed an open bug", ran-failed-excused, ran, excused)
	return ran > 0 && failed == 0
}

func (p *probe) closeAll() {
	for _, s := range p.sessions {
		s.close()
	}
}

func (p *probe) check(holds bool, format string, arguments ...any) bool {
	if !holds {
		p.failures = append(p.failures, fmt.Sprintf(format, arguments...))
	}
	return holds
}

// need ends the probe if there was an error.
func (p *probe) need(err error) {
	if !p.check(err == nil, "%v", err) {
		runtime.Goexit()
	}
}

// Nothing is used twice, so that no probe depends on how quickly another's routes go.
var usedClients, usedOutsiders, usedPrefixes int

func newClient() speaker {
	usedClients++
	return client(0, usedClients)
}

func newOutsider(asn uint32) speaker {
	usedOutsiders++
	return outsider(usedOutsiders, asn)
}

func newPrefix() netip.Prefix {
	usedPrefixes++
	return netip.PrefixFrom(netip.AddrFrom4([4]byte{20 + byte(usedPrefixes>>16), byte(usedPrefixes >> 8), byte(usedPrefixes), 0}), 24)
}

func newPrefix6() netip.Prefix {
	octets := newPrefix().Addr().As4()
	return netip.PrefixFrom(netip.AddrFrom16([16]byte{0x2a, 1, 0, octets[0], octets[1], octets[2]}), 48)
}

func (p *probe) connect(sp speaker) *session {
	s, err := sp.connect()
	p.need(err)
	p.sessions = append(p.sessions, s)
	return s
}

func (p *probe) dial(sp speaker) *session {
	s, err := sp.dial()
	p.need(err)
	p.sessions = append(p.sessions, s)
	return s
}

// plain gives the least attributes with which a speaker may announce the prefix.
func (sp speaker) plain(prefix netip.Prefix) attributes {
	attrs := attributes{
		{wellKnown, attrOrigin, []byte{0}},
		{wellKnown, attrPath, sequence()},
		{wellKnown, attrNextHop, nextHop(sp, prefix.Addr().Is6())},
	}
	if sp.external() {
		return attrs.with(wellKnown, attrPath, sequence(sp.asn))
	}
	return attrs.with(wellKnown, attrLocalPref, u32(100))
}

// table replays all that the session was sent, and counts End-of-RIB markers.
func (p *probe) table(s *session) (table map[netip.Prefix]attributes, endsOfRIB int) {
	table = map[netip.Prefix]attributes{}
	for _, a := range s.soFar().arrivals {
		if kindOf(a.msg) != typeUpdate {
			continue
		}
		u, err := parseUpdate(a.msg)
		p.need(err)
		for _, prefix := range u.withdrawn {
			delete(table, prefix)
		}
		for _, prefix := range u.announced {
			table[prefix] = u.attrs
		}
		if u.withdrawn == nil && u.announced == nil {
			endsOfRIB++
		}
	}
	return table, endsOfRIB
}

func (p *probe) held(s *session, prefix netip.Prefix) attributes {
	table, _ := p.table(s)
	return table[prefix]
}

// holds waits until the session has the prefix with these attributes, or with nil, lacks it.
func (p *probe) holds(s *session, prefix netip.Prefix, want attributes) {
	await(patience, func() bool { return !s.up() || p.held(s, prefix).equal(want) })
	p.alive(s)
	got := p.held(s, prefix)
	p.check(got.equal(want), "%v holds %v for %v, not %v", s.address, got, prefix, want)
}

func (p *probe) alive(sessions ...*session) {
	for _, s := range sessions {
		if !s.up() {
			p.need(fmt.Errorf("%v lost its session: %w", s.address, s.soFar().end))
		}
	}
}

// passes sends a new plain route from one session to the other.
func (p *probe) passes(from, to *session, prefix netip.Prefix) netip.Prefix {
	from.send(announcement(from.plain(prefix), prefix))
	await(patience, func() bool { return !from.up() || !to.up() || p.held(to, prefix) != nil })
	p.alive(from)
	p.holds(to, prefix, reflect(from.speaker, from.plain(prefix)))
	return prefix
}

// lacks gives a route that must not come time to come: until a later one has, and a little more.
func (p *probe) lacks(from, to *session, prefix netip.Prefix) {
	p.passes(from, to, newPrefix())
	time.Sleep(200 * time.Millisecond)
	p.check(p.held(to, prefix) == nil, "%v holds %v: %v", to.address, prefix, p.held(to, prefix))
}

func (p *probe) endsWith(s *session, allowed ...notification) {
	await(patience, func() bool { return !s.up() })
	var got notification
	end := s.soFar().end
	p.check(errors.As(end, &got) && slices.Contains(allowed, got), "%v ended with %v, not %v", s.address, end, allowed)
}

// killOwner comes back once the cluster is whole again.
func (p *probe) killOwner(s *session) {
	dead := fault("kill", ownerOf(s.speaker))[0]
	time.Sleep(time.Second)
	p.revive("restart", dead)
}

func (p *probe) revive(kind string, node int) {
	fault(kind, node)
	p.check(whole(node), "the cluster does not settle")
}

// sendTable announces so many prefixes, each in an UPDATE of its own.
func sendTable(s *session, size int) (all []netip.Prefix) {
	var stream []byte
	for i := range size {
		prefix := newPrefix()
		all = append(all, prefix)
		stream = append(stream, announcement(s.plain(prefix).with(optional, attrMED, u32(uint32(i))), prefix)...)
	}
	s.send(stream)
	return all
}

func (p *probe) holdsAll(s *session, all []netip.Prefix) {
	complete := await(patience, func() bool {
		table, _ := p.table(s)
		return !s.up() || !slices.ContainsFunc(all, func(prefix netip.Prefix) bool { return table[prefix] == nil })
	})
	p.alive(s)
	p.check(complete, "%v lacks some of %d prefixes", s.address, len(all))
}

func (p *probe) stratus(node int, arguments ...string) string {
	out, err := stratus(node, arguments...)
	p.need(err)
	return out
}

// group puts the peers in a group of their own, from the cluster's next moment on.
func (p *probe) group(text string, peers ...speaker) {
	reconfigure(groupText(text, peers...))
}

func groupText(more string, peers ...speaker) (text string) {
	for _, sp := range peers {
		text += fmt.Sprintf("[[peer]]\naddress = %q\ngroup = 'tried'\n", sp.address)
	}
	return text + "[group.tried]\npassive = true\n" + more
}

func costOf(number int) string { return fmt.Sprint("[igp]\ndefault_cost = ", number) }

func (p *probe) inForce(node, number int) bool {
	return strings.Contains(p.stratus(node, "config", "show"), fmt.Sprint("default_cost = ", number))
}
