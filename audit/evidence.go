// What a failure prints: all that was sent about its prefix, in and out, in the seconds before.

package main

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// Only the first failure gets this, since it takes a whole replay.
func (h *hearing) keepEvidence(prefix int, at moment) {
	h.firstFailure.Do(func() {
		h.evidence = fmt.Sprintf("%s and %v around %v:%s", h.name, prefixOf(prefix), at, h.timeline(prefix, at))
	})
}

func (h *hearing) timeline(prefix int, at moment) (text string) {
	type line struct {
		at   moment
		text string
	}
	var lines []line
	note := func(when moment, format string, arguments ...any) {
		if at-4*time.Second < when && when < at+time.Second {
			lines = append(lines, line{when, fmt.Sprintf(format, arguments...)})
		}
	}
	for _, in := range slices.Concat(h.stories[prefix/blockSize][:]...) {
		note(in.written, "source %d writes version %d, acknowledged %v: %v", in.source, in.version, moment(in.acknowledged.Load()), in.route)
	}
	for _, t := range h.transcripts {
		note(t.from, "the session begins")
		note(t.to, "the session ends: %v", t.end)
		for _, a := range t.arrivals {
			if u, _ := parseUpdate(a.msg); slices.Contains(u.withdrawn, prefixOf(prefix)) {
				note(a.at, "the client gets a withdrawal")
			} else if in := h.tagged(u.attrs.get(attrLarge)); in != nil && slices.Contains(u.announced, prefixOf(prefix)) {
				note(a.at, "the client gets source %d, version %d", in.source, in.version)
			}
		}
	}
	slices.SortStableFunc(lines, func(a, b line) int { return cmp.Compare(a.at, b.at) })
	for _, l := range lines {
		text += fmt.Sprintf("\n\t%.4f %s", l.at.Seconds(), l.text)
	}
	return text
}
