// The judge replays a record, and knows nothing else.
//
// For each client and prefix it keeps a *floor*: for each source, the oldest version that
// the cluster can still have been using, given all that this client was sent. Each
// advertisement raises the floor as little as will explain it. If nothing written by then
// explains it, the cluster has stepped back (P4) or lost something (P2).

package main

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"
)

const sources = 8

type span struct{ from, to moment }

type spans []span

func (ss spans) find(at moment) (span, bool) {
	for _, s := range ss {
		if s.from <= at && at <= s.to {
			return s, true
		}
	}
	return span{}, false
}

type witness struct {
	name        string
	source      int
	transcripts []transcript
}

type record struct {
	inputs     [sources][]*input
	witnesses  []witness
	converged  []moment // every table must be right at these moments
	quiet      spans    // no UPDATE may come
	mayDrop    spans    // sessions may end
	noMajority spans
	packets    packets
}

type findings struct {
	mu       sync.Mutex
	count    map[string]int
	examples []string
}

func (f *findings) add(promise, format string, arguments ...any) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.count == nil {
		f.count = map[string]int{}
	}
	if f.count[promise]++; f.count[promise] <= 5 {
		f.examples = append(f.examples, promise+": "+fmt.Sprintf(format, arguments...))
	}
}

// A story is each source's inputs for one block, from its silence on. A floor indexes it.
type (
	story [sources][]*input
	floor [sources]int32
)

type judge struct {
	*record
	findings
	stories []story
	due     [][]*route // for each moment of convergence, and each block

	highest        []map[*input]floor // for each prefix: the highest floor under each advertisement
	highestMu      [prefixes]sync.Mutex
	advertisements atomic.Int64
	evidence       string
	firstFailure   sync.Once
}

func newJudge(r *record) *judge {
	j := &judge{record: r, stories: make([]story, blocks), highest: make([]map[*input]floor, prefixes)}
	for source, inputs := range r.inputs {
		silence := &input{source: source}
		for block := range j.stories {
			j.stories[block][source] = []*input{silence}
		}
		for _, in := range inputs {
			j.stories[in.block][source] = append(j.stories[in.block][source], in)
		}
	}
	for _, at := range r.converged {
		table := make([]*route, blocks)
		for block := range table {
			table[block] = j.stories[block].bestAt(at)
		}
		j.due = append(j.due, table)
	}
	return j
}

func (s *story) bestAt(at moment) *route {
	var routes []*route
	for _, inputs := range s {
		later := slices.IndexFunc(inputs, func(in *input) bool { return in.noted > at })
		if later < 0 {
			later = len(inputs)
		}
		if r := inputs[later-1].route; r != nil {
			routes = append(routes, r)
		}
	}
	return best(routes)
}

// raise moves a source's floor to the first acceptable input that was written by then.
func (s *story) raise(f *floor, source int, by moment, acceptable func(*input) bool) bool {
	for i, inputs := f[source], s[source]; int(i) < len(inputs); i++ {
		if inputs[i].written <= by && acceptable(inputs[i]) {
			f[source] = i
			return true
		}
	}
	return false
}

func (s *story) indexOf(in *input) int32 {
	inputs := s[in.source]
	return int32(sort.Search(len(inputs), func(i int) bool { return inputs[i].version >= in.version }))
}

func verdict(r *record) *judge {
	j := newJudge(r)
	var all sync.WaitGroup
	turns := make(chan struct{}, 8)
	for _, w := range r.witnesses {
		all.Add(1)
		turns <- struct{}{}
		go func() {
			defer all.Done()
			j.hear(w)
			<-turns
		}()
	}
	all.Wait()
	for prefix := range j.highest {
		j.checkOneOrder(prefix)
	}
	j.checkPackets()
	return j
}

// A hearing is the replay of one witness.
type hearing struct {
	*judge
	witness
	table  []*input
	floors []floor
}

func (j *judge) hear(w witness) {
	h := hearing{judge: j, witness: w, floors: make([]floor, prefixes)}
	for _, t := range w.transcripts {
		if _, allowed := j.mayDrop.find(t.to); t.end != nil && (!allowed || errors.Is(t.end, errGarbled)) {
			j.add("P1", "%s lost its session at %v: %v", w.name, t.to, t.end)
		}
		h.table = make([]*input, prefixes)
		rest := t.arrivals
		for i, at := range j.converged {
			for ; len(rest) > 0 && rest[0].at <= at; rest = rest[1:] {
				h.take(rest[0])
			}
			if t.from <= at && at < t.to {
				h.compare(at, j.due[i])
			}
		}
		for _, a := range rest {
			h.take(a)
		}
	}
}

func (h *hearing) compare(at moment, due []*route) {
	for prefix, in := range h.table {
		if held, want := in.routeOrNone(), dueTo(h.source, due[prefix/blockSize]); held != want {
			h.add("P3", "%s at %v holds %v for %v, not %v", h.name, at, held, prefixOf(prefix), want)
		}
	}
}

func (in *input) routeOrNone() *route {
	if in == nil {
		return nil
	}
	return in.route
}

// No source is sent its own route, and the configuration exports nothing over eBGP.
func dueTo(source int, best *route) *route {
	if source >= 0 && best != nil && (sourceSpeakers[source].external() || best.from.id == sourceSpeakers[source].id) {
		return nil
	}
	return best
}

func (r *route) String() string {
	if r == nil {
		return "nothing"
	}
	return fmt.Sprint(r.from.address, " ", r.reflected)
}

func (h *hearing) take(a arrival) {
	if kindOf(a.msg) == typeKeepalive && len(a.msg) == headerSize {
		return
	}
	u, err := parseUpdate(a.msg)
	if err != nil || kindOf(a.msg) != typeUpdate {
		h.add("P1", "%s at %v got %.60x (%v)", h.name, a.at, a.msg[16:], err)
		return
	}
	if _, quiet := h.quiet.find(a.at); quiet {
		h.add("P1", "%s got an UPDATE at %v, with quiet input: %v", h.name, a.at, u)
	}
	var in *input
	if len(u.announced) > 0 {
		if in = h.identify(u.attrs); in == nil {
			h.add("P3", "%s at %v got attributes that it is not due: %v", h.name, a.at, u)
			return
		}
	}
	if cut, ok := h.noMajority.find(a.at); ok && (a.at > cut.from+2*time.Second || in != nil && in.written > cut.from) {
		h.add("P5", "%s got an UPDATE %v after the majority was lost: %v", h.name, a.at-cut.from, u)
	}
	for i, p := range append(u.withdrawn, u.announced...) {
		switch prefix, known := numberOf(p); {
		case !known || i >= len(u.withdrawn) && (prefix/blockSize != in.block || dueTo(h.source, in.route) == nil):
			h.add("P3", "%s at %v got %v, which it is not due", h.name, a.at, p)
		case i < len(u.withdrawn):
			h.withdraw(prefix, a.at)
		default:
			h.announce(prefix, in, a.at)
		}
	}
}

// identify finds the input that the tag names, if every attribute is as it should be.
func (h *hearing) identify(attrs attributes) *input {
	if in := h.tagged(attrs.get(attrLarge)); in != nil && in.route != nil && in.route.reflected.equal(attrs) {
		return in
	}
	return nil
}

func (r *record) tagged(tag []byte) *input {
	if len(tag) < 12 {
		return nil
	}
	source, version := int(be.Uint32(tag[4:])), int(be.Uint32(tag[8:]))
	if source >= sources || version < 1 || version > len(r.inputs[source]) {
		return nil
	}
	return r.inputs[source][version-1]
}

func (h *hearing) announce(prefix int, in *input, at moment) {
	story, f := &h.stories[in.block], &h.floors[prefix]
	if h.table[prefix] == in && !story.couldHaveChanged(f, in.source, at) {
		h.add("P1", "%s at %v got %v from source %d, version %d, twice", h.name, at, prefixOf(prefix), in.source, in.version)
	}
	h.table[prefix] = in
	for source := range sources {
		explained := story.raise(f, source, at, func(other *input) bool {
			if source == in.source {
				return other == in
			}
			return other.route == nil || !excludes(prefix, other.route, in.route)
		})
		if !explained {
			h.add("P4", "%s at %v got %v from source %d, version %d, which source %d contradicts",
				h.name, at, prefixOf(prefix), in.source, in.version, source)
			h.keepEvidence(prefix, at)
			return
		}
	}
	h.remember(prefix, in, *f)
}

func (s *story) couldHaveChanged(f *floor, winner int, by moment) bool {
	for source, inputs := range s {
		if source != winner && slices.ContainsFunc(inputs[f[source]+1:], func(in *input) bool { return in.written <= by }) {
			return true
		}
	}
	return false
}

// A withdrawal needs every source to be without a route. It also needs the cluster to have
// taken in each announcement that was acknowledged before the last of those withdrawals was written.
func (h *hearing) withdraw(prefix int, at moment) {
	h.table[prefix] = nil
	story, f := &h.stories[prefix/blockSize], &h.floors[prefix]
	if h.source >= 0 && len(story[h.source]) > 1 {
		return // its own route may have won
	}
	for lastWritten, before := moment(0), moment(-1); lastWritten > before; {
		before = lastWritten
		for source, inputs := range story {
			for i := f[source]; int(i) < len(inputs) && inputs[i].written < before; i++ {
				if inputs[i].route != nil && moment(inputs[i].acknowledged.Load()) < before {
					f[source] = i
				}
			}
			if !story.raise(f, source, at, func(in *input) bool { return in.route == nil }) {
				h.add("P2", "%s at %v lost %v, which source %d contradicts",
					h.name, at, prefixOf(prefix), source)
				h.keepEvidence(prefix, at)
				return
			}
			lastWritten = max(lastWritten, earliestWithdrawal(inputs[f[source]:]))
		}
	}
}

// The first in order need not be the earliest: the loss of a session may predate what was still written to it.
func earliestWithdrawal(inputs []*input) moment {
	earliest := never
	for _, in := range inputs {
		if in.route == nil {
			earliest = min(earliest, in.written)
		}
	}
	return earliest
}

func (j *judge) remember(prefix int, in *input, f floor) {
	j.highestMu[prefix].Lock()
	defer j.highestMu[prefix].Unlock()
	j.advertisements.Add(1)
	if j.highest[prefix] == nil {
		j.highest[prefix] = map[*input]floor{}
	}
	for source, other := range j.highest[prefix][in] {
		f[source] = max(f[source], other)
	}
	j.highest[prefix][in] = f
}

// Two advertisements fit no one order if each came after the other was replaced at its source.
func (j *judge) checkOneOrder(prefix int) {
	story := &j.stories[prefix/blockSize]
	for a, underA := range j.highest[prefix] {
		for source, inputs := range story {
			for _, b := range inputs[:underA[source]] {
				if underB, seen := j.highest[prefix][b]; seen && source > a.source && underB[a.source] > story.indexOf(a) {
					j.add("P4", "clients disagree on the order of source %d, version %d, and source %d, version %d, for %v",
						a.source, a.version, b.source, b.version, prefixOf(prefix))
				}
			}
		}
	}
}
