// The optional parts of BGP that Stratus offers, each through the death of the session's owner.

package main

import (
	"maps"
	"net/netip"
	"slices"
	"time"
)

var extensions = []probeCase{
	{"ext: long messages (RFC 8654)", longMessages},
	{"ext: enhanced route refresh (RFC 7313)", markedRefresh},
	{"ext: graceful restart, and the peer returns (RFC 4724)", restartAndReturn},
	{"ext: graceful restart, and the peer stays away", restartAndStayAway},
	{"ext: ADD-PATH (RFC 7911)", addPath},
}

func longMessages(p *probe) {
	a, b := newClient(), newClient()
	a.longMessages, b.longMessages = true, true
	from, wide, narrow := p.connect(a), p.connect(b), p.connect(newClient())
	prefix := p.passes(from, narrow, newPrefix())
	huge := a.plain(prefix).with(transitive|partial, attrUnknown, make([]byte, 65000))
	msg := announcement(huge, prefix)
	from.writing.Lock()
	from.write(msg[:30000])
	p.killOwner(from)
	from.write(msg[30000:])
	from.writing.Unlock()
	p.holds(wide, prefix, reflect(a, huge))
	p.holds(narrow, prefix, nil)
	var many []netip.Prefix
	for range 16000 {
		many = append(many, newPrefix())
	}
	from.send(announcement(a.plain(prefix), many...))
	p.holdsAll(wide, many)
	p.holdsAll(narrow, many)
}

func markedRefresh(p *probe) {
	sp := newClient()
	sp.offers, sp.receiveBuffer = []byte{capMarkedRefresh, 0}, 4096
	asker := p.connect(sp)
	all := sendTable(p.connect(newClient()), 20000)
	p.holdsAll(asker, all)
	asker.mu.Lock() // which also stops its reading
	asker.send(message(typeRefresh, []byte{0, 1, 0, 1}))
	time.Sleep(200 * time.Millisecond)
	p.killOwner(asker)
	asker.mu.Unlock()
	find := func(subtype byte) int {
		return slices.IndexFunc(asker.soFar().arrivals, func(a arrival) bool {
			return slices.Equal(a.msg, message(typeRefresh, []byte{0, 1, subtype, 1}))
		})
	}
	if p.check(await(patience, func() bool { return 0 <= find(1) && find(1) < find(2) }), "the markers are missing") {
		between := asker.soFar()
		between.arrivals = between.arrivals[find(1):find(2)]
		p.holdsAll(&session{transcript: between}, all)
	}
}

func restarting(p *probe, seconds int) (*session, *session) {
	sp := newClient()
	sp.offers = join([]byte{capRestart, 6}, u16(seconds), []byte{0, 1, 1, 0x80})
	p.group("role = 'client'\ngraceful_restart = true", sp)
	return p.connect(sp), p.connect(newClient())
}

func restartAndReturn(p *probe) {
	before, to := restarting(p, 60)
	kept, stale, unlisted := p.passes(before, to, newPrefix()), p.passes(before, to, newPrefix()), p.passes(before, to, newPrefix6())
	before.close()
	p.holds(to, unlisted, nil)
	seen := len(to.soFar().arrivals)
	p.killOwner(before)
	after := p.reconnect(before.speaker)
	after.send(announcement(after.plain(kept), kept))
	p.killOwner(after)
	p.check(p.held(to, stale) != nil, "a stale route went before End-of-RIB")
	after.send(rawUpdate(nil, nil, nil))
	p.holds(to, stale, nil)
	for _, a := range to.soFar().arrivals[seen:] {
		u, _ := parseUpdate(a.msg)
		p.check(!slices.Contains(append(u.withdrawn, u.announced...), kept), "the kept route was disturbed")
	}
}

func restartAndStayAway(p *probe) {
	gone, to := restarting(p, 6)
	prefix := p.passes(gone, to, newPrefix())
	gone.close()
	closed := now()
	p.killOwner(gone)
	p.holds(to, prefix, nil)
	p.check(now()-closed >= 6*time.Second, "the route went after %v", now()-closed)
}

// pathsAt replays a session on which IPv4 prefixes of 24 bits have path ids, and returns the LOCAL_PREFs.
func pathsAt(s *session, prefix netip.Prefix) []uint32 {
	paths, wanted := map[uint32]uint32{}, encodePrefixes([]netip.Prefix{prefix})
	for _, a := range s.soFar().arrivals {
		withdrawn, rest, _ := take(a.msg[headerSize:], 2)
		rawAttrs, announced, _ := take(rest, 2)
		attrs, _ := parseAttributes(rawAttrs)
		for entry := range slices.Chunk(withdrawn, 8) {
			if slices.Equal(entry[4:], wanted) {
				delete(paths, be.Uint32(entry))
			}
		}
		for entry := range slices.Chunk(announced, 8) {
			if slices.Equal(entry[4:], wanted) {
				paths[be.Uint32(entry)] = be.Uint32(attrs.get(attrLocalPref))
			}
		}
	}
	return slices.Sorted(maps.Values(paths))
}

func addPath(p *probe) {
	a, b, prefix := newClient(), newClient(), newPrefix()
	a.offers = []byte{capAddPath, 4, 0, 1, 1, 3}
	b.offers = a.offers
	p.group("role = 'client'\nadd_path = { receive = true, send = 2 }", a, b)
	from, several, single := p.connect(a), p.connect(b), p.connect(newClient())
	nlri := func(id uint32) []byte { return join(u32(id), encodePrefixes([]netip.Prefix{prefix})) }
	with := func(localPref uint32) attributes {
		return a.plain(prefix).with(wellKnown, attrLocalPref, u32(localPref))
	}
	expect := func(localPrefs ...uint32) {
		await(patience, func() bool { return slices.Equal(pathsAt(several, prefix), localPrefs) })
		p.check(slices.Equal(pathsAt(several, prefix), localPrefs), "it holds %v, not %v", pathsAt(several, prefix), localPrefs)
		p.holds(single, prefix, reflect(a, with(slices.Max(localPrefs))))
	}
	for id, localPref := range map[uint32]uint32{0: 10, 1<<32 - 1: 20, 7: 30} {
		from.send(rawUpdate(nil, with(localPref).encode(), nlri(id)))
	}
	expect(20, 30)
	p.killOwner(from)
	from.send(rawUpdate(nlri(7), nil, nil))
	expect(10, 20)
	p.killOwner(several)
	from.send(rawUpdate(nlri(0), nil, nil))
	expect(20)
}
