// The peers of a trial, the load that they make, and the record that they leave.

package main

import (
	"math/rand"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Six sources differ in their share of the table and in how busy they are. The last two relay.
var (
	sourceSpeakers = [sources]speaker{
		outsider(1, 64501), client(0, 0), outsider(2, 64501), client(0, 1),
		outsider(3, 4_200_000_003), client(0, 2), outsider(4, 64502), client(0, 3),
	}
	percentOfTable   = []int{100, 90, 50, 30, 10, 2}
	updatesPerSecond = []float64{250, 120, 40, 20, 4, 0.2}
)

const hotBlocks = 45

type trial struct {
	nodes   int
	seed    int64
	pace    float64   // how many times the usual churn
	routers []*router // the sources come first
	views   map[*session]*view
	capture *capture
	record
	findings
	faultBegan atomic.Int64 // the latest one in which sessions may end

	churning atomic.Bool
	churners sync.WaitGroup
}

func (t *trial) addRouter(sp speaker, source int) *router {
	r := &router{speaker: sp, source: source}
	r.random = rand.New(rand.NewSource(t.seed*100 + int64(source)))
	t.routers = append(t.routers, r)
	go r.keepConnected(&t.faultBegan)
	return r
}

func (t *trial) addListener(receiveBuffer int, nap time.Duration) *router {
	sp := client(1, 7*len(t.routers))
	sp.receiveBuffer, sp.nap = receiveBuffer, new(atomic.Int64)
	sp.nap.Store(int64(nap))
	return t.addRouter(sp, -1)
}

func (r *router) established() bool {
	s := r.current.Load()
	return s != nil && s.up()
}

func (t *trial) allEstablished() bool {
	return !slices.ContainsFunc(t.routers, func(r *router) bool { return !r.established() })
}

// sendTables has every source send its table, and calls halfWay in the middle of the largest.
func (t *trial) sendTables(halfWay func()) {
	var all sync.WaitGroup
	for source, percent := range percentOfTable {
		all.Add(1)
		go func() {
			defer all.Done()
			pick := rand.New(rand.NewSource(int64(source)))
			for block := range relayBlock {
				if pick.Intn(100) < percent {
					t.routers[source].change(block, true)
				}
				if source == 0 && block == relayBlock/2 {
					halfWay()
				}
			}
		}()
	}
	all.Wait()
}

func (t *trial) startChurn() {
	t.churning.Store(true)
	t.churners.Add(len(updatesPerSecond) + 1)
	for source, rate := range updatesPerSecond {
		go t.churn(t.routers[source], rate*t.pace)
	}
	go t.relay(t.routers[sources-2], t.routers[sources-1])
}

func (t *trial) stopChurn() {
	t.churning.Store(false)
	t.churners.Wait()
}

func (t *trial) churn(r *router, rate float64) {
	defer t.churners.Done()
	random := rand.New(rand.NewSource(t.seed + int64(r.source)))
	for due := now(); t.churning.Load(); time.Sleep(5 * time.Millisecond) {
		for ; due < now(); due += time.Duration(random.ExpFloat64() / rate * float64(time.Second)) {
			if random.Intn(2) == 0 {
				r.change(random.Intn(hotBlocks), random.Intn(2) == 0)
			} else {
				r.change(random.Intn(relayBlock), random.Intn(10) > 0)
			}
		}
	}
}

// relay withdraws a route the instant that another source's route is acknowledged (I8).
func (t *trial) relay(a, b *router) {
	defer t.churners.Done()
	for ; ; a, b = b, a {
		for block := relayBlock; block < blocks; block++ {
			a.change(block, true)
			for !a.noteAcknowledgements() && t.churning.Load() {
				time.Sleep(100 * time.Microsecond)
			}
			if !t.churning.Load() {
				return
			}
			b.change(block, false)
			time.Sleep(15 * time.Millisecond)
		}
	}
}

func (t *trial) gather() {
	t.witnesses = nil
	for _, r := range t.routers {
		inputs, transcripts := r.history()
		if r.source >= 0 {
			t.inputs[r.source] = inputs
		}
		t.witnesses = append(t.witnesses, witness{r.address.String(), r.source, transcripts})
	}
	t.packets = t.capture.soFar()
}

// A view is a session's table so far. It only tells the trial when to go on; the judge does not see it.
type view struct {
	table      [prefixes]*input
	read       int
	lastUpdate moment
}

func (t *trial) viewOf(s *session) *view {
	if t.views[s] == nil {
		t.views[s] = &view{}
	}
	v, arrivals := t.views[s], s.soFar().arrivals
	t.gather() // afterwards, so that every arrival's input is there
	for _, a := range arrivals[v.read:] {
		if u, err := parseUpdate(a.msg); err == nil {
			v.lastUpdate = a.at
			for i, p := range append(u.withdrawn, u.announced...) {
				if prefix, known := numberOf(p); known && i < len(u.withdrawn) {
					v.table[prefix] = nil
				} else if known {
					v.table[prefix] = t.tagged(u.attrs.get(attrLarge))
				}
			}
		}
	}
	v.read = len(arrivals)
	return v
}

func (t *trial) looksConverged(at moment) bool {
	t.gather()
	due := newJudge(&record{inputs: t.inputs, converged: []moment{at}}).due[0]
	for _, r := range t.routers {
		s := r.current.Load()
		if s == nil || !s.up() || !r.noteAcknowledgements() {
			return false
		}
		v := t.viewOf(s)
		for prefix, in := range v.table {
			if in.routeOrNone() != dueTo(r.source, due[prefix/blockSize]) {
				return false
			}
		}
		if v.lastUpdate > at-400*time.Millisecond {
			return false
		}
	}
	return true
}

// converge allows the 30 s of P3, and marks the moment at which the judge is to compare tables.
func (t *trial) converge() {
	quiet, at := now(), now()
	await(30*time.Second, func() bool {
		time.Sleep(250 * time.Millisecond)
		at = now()
		return t.looksConverged(at)
	})
	say("tables compared after %.1f s", (at - quiet).Seconds())
	t.converged = append(t.converged, at)
	for _, r := range t.routers {
		if !r.established() {
			t.add("P5", "%v has no session at %v", r.address, at)
		}
	}
}
