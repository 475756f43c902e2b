// A judge that passes everything shows nothing. So each clean record is forged in
// several ways, and the judge must find each forgery under the right promise.

package main

import (
	"io"
	"slices"
	"time"
)

type forgery struct {
	name, promise string
	forge         func(r *record, t *transcript)
}

// An UPDATE that announces a block for which the same source later wins again.
func superseded(r *record, t *transcript) (older, newer int) {
	seen, versions := map[[2]int]int{}, map[int]int{}
	for i, a := range t.arrivals {
		if u, _ := parseUpdate(a.msg); len(u.announced) > 0 {
			prefix, _ := numberOf(u.announced[0])
			in := r.tagged(u.attrs.get(attrLarge))
			key := [2]int{prefix, in.source}
			if older, found := seen[key]; found && versions[older] < in.version {
				return older, i
			}
			seen[key], versions[i] = i, in.version
		}
	}
	return 0, 0
}

func lastUpdateBefore(t *transcript, at moment) (last int) {
	for i, a := range t.arrivals {
		if u, _ := parseUpdate(a.msg); a.at <= at && len(u.announced) > 0 {
			last = i
		}
	}
	return last
}

func insert(t *transcript, at moment, msg []byte) {
	i, _ := slices.BinarySearchFunc(t.arrivals, at, func(a arrival, at moment) int { return int(a.at - at) })
	t.arrivals = slices.Insert(t.arrivals, i, arrival{at, msg})
}

var forgeries = []forgery{
	{"a lost advertisement", "P3", func(r *record, t *transcript) {
		i := lastUpdateBefore(t, r.converged[0])
		t.arrivals = slices.Delete(t.arrivals, i, i+1)
	}},
	{"a wrong attribute", "P3", func(r *record, t *transcript) {
		i := lastUpdateBefore(t, r.converged[0])
		u, _ := parseUpdate(t.arrivals[i].msg)
		t.arrivals[i].msg = announcement(u.attrs.with(wellKnown, attrLocalPref, u32(7)), u.announced...)
	}},
	{"a stale advertisement", "P4", func(r *record, t *transcript) {
		older, newer := superseded(r, t)
		insert(t, t.arrivals[newer].at+1, t.arrivals[older].msg)
	}},
	{"two advertisements swapped", "P4", func(r *record, t *transcript) {
		older, newer := superseded(r, t)
		t.arrivals[older].msg, t.arrivals[newer].msg = t.arrivals[newer].msg, t.arrivals[older].msg
	}},
	{"a duplicate", "P1", func(r *record, t *transcript) {
		insert(t, r.quiet[0].from+1, t.arrivals[lastUpdateBefore(t, r.quiet[0].from)].msg)
	}},
	{"a gap in a saved route", "P2", func(r *record, t *transcript) {
		insert(t, r.converged[0], withdrawal(prefixOf(0)))
	}},
	{"a gap in a relayed route", "P2", func(r *record, t *transcript) {
		insert(t, r.converged[2], withdrawal(prefixOf(relayBlock*blockSize)))
	}},
	{"a lost session", "P1", func(r *record, t *transcript) { t.to, t.end = r.converged[0], io.EOF }},
	{"a reset", "P1", func(r *record, t *transcript) {
		r.packets.closing = []segment{{at: r.converged[0], to: t.local, flags: flagRST}}
	}},
	{"an UPDATE without a majority", "P5", func(r *record, t *transcript) {
		insert(t, r.noMajority[0].to-time.Second, withdrawal(prefixOf(0)))
	}},
	{"an UPDATE from a minority", "P5", func(r *record, t *transcript) {
		r.packets.fromMinority = []strayed{{segment{at: 3 * time.Second, payload: withdrawal(prefixOf(0))}, 0}}
	}},
}

func (t *trial) missedForgeries() (missed []string) {
	listener := t.witnesses[sources]
	for _, f := range forgeries {
		forged, first := t.record, listener.transcripts[0]
		first.arrivals = slices.Clone(first.arrivals)
		f.forge(&forged, &first)
		forged.witnesses = []witness{{listener.name, listener.source, []transcript{first}}}
		if verdict(&forged).count[f.promise] == 0 {
			missed = append(missed, "the judge misses "+f.name)
		}
	}
	say("the judge finds %d of %d forgeries", len(forgeries)-len(missed), len(forgeries))
	return missed
}
