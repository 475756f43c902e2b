// docs/configuration.md: policies, IGP costs, places and the number of paths change at once, with
// no reset. Here they change in mid-churn, at about the moment at which a node fails.

package main

import (
	"math/rand"
	"os"
	"slices"
	"time"
)

// Each list has stretches with and without the hot blocks. None has those that are relayed.
var (
	policedStretches = []stretch{{0, 16384}, {0, 32768}, {128, 128}}
	hiddenStretches  = []stretch{{64, 64}, {8192, 4096}, {32768, 8192}}
	markedStretches  = []stretch{{0, 128}, {0, 16384}, {16384, 16384}}
)

func pick[T any](random *rand.Rand, from []T) T { return from[random.Intn(len(from))] }

func (r *rules) changeImport(random *rand.Rand) {
	busiest := random.Perm(4)
	r.policed, r.refused, r.favoured, r.mark = pick(random, policedStretches), busiest[0], busiest[1], r.version
}

func (r *rules) changeCosts(random *rand.Rand) {
	for place := range r.costs {
		for source := range sources {
			r.costs[place][source] = random.Intn(3)
		}
	}
	r.sparePlace = !r.sparePlace
}

func (r *rules) changeExport(random *rand.Rand) {
	for n := range r.audiences {
		if a := &r.audiences[n]; a.hidden.size > 0 {
			a.hidden, a.marked, a.mark = pick(random, hiddenStretches), pick(random, markedStretches), r.version
		}
	}
}

// Turning ADD-PATH on or off would reset sessions, so only its number of paths changes.
func (r *rules) changeAudiences(random *rand.Rand) {
	for n := 1; n < len(r.audiences); n++ {
		a := &r.audiences[n]
		a.place = (a.place + 1 + random.Intn(places-1)) % places
		if a.paths > 1 {
			a.paths = 2 + random.Intn(3)
		}
	}
}

type ruleChange func(*rules, *rand.Rand)

var everyChange = []ruleChange{(*rules).changeImport, (*rules).changeCosts, (*rules).changeExport, (*rules).changeAudiences}

// changeRules returns once the node has applied the change. A node's death may leave an
// attempt's outcome unknown, and then the same file is simply applied again.
func (t *trial) changeRules(node int, random *rand.Rand, changes ...ruleChange) {
	next := *t.rules[len(t.rules)-1]
	next.version, next.audiences = len(t.rules), slices.Clone(next.audiences)
	for _, change := range changes {
		change(&next, random)
	}
	file := draft(next.text())
	next.written, next.applied = now(), never
	t.rules = append(t.rules, &next)
	var err error
	await(patience, func() bool {
		_, err = stratus(node, "config", "apply", "--force", file)
		return err == nil
	})
	must(err)
	next.applied = now()
	say("rules %d are applied", next.version)
}

// seatAudiences adds three clients each with and without an export policy, a place and ADD-PATH.
func (t *trial) seatAudiences() {
	some := hiddenStretches[0]
	audiences := []audience{
		{paths: 1}, {paths: 1, hidden: some}, {paths: 1, place: 1}, {paths: 1, place: 2, hidden: some},
		{paths: 2}, {paths: 3, place: 1, hidden: some},
	}
	seat := func(r *rules, _ *rand.Rand) { r.audiences = audiences }
	// The tables are empty, so they cannot show when the change has reached every prefix. The command must wait for that.
	noWait := os.Getenv("STRATUS_NO_WAIT")
	must(os.Setenv("STRATUS_NO_WAIT", "0"))
	t.changeRules(0, rand.New(rand.NewSource(t.seed)), seat, (*rules).changeImport, (*rules).changeCosts, (*rules).changeExport)
	must(os.Setenv("STRATUS_NO_WAIT", noWait))
	time.Sleep(200 * time.Millisecond)
	for n := 1; n < len(audiences); n++ {
		for i := range 3 {
			sp := client(audienceBlock(n), 31*i)
			sp.audience, sp.takesPathIDs = n, audiences[n].paths > 1
			t.addSlowable(sp, 0)
		}
	}
	t.converge()
}

func (t *trial) changeRulesAsNodesFail() {
	t.pace = 2
	random := rand.New(rand.NewSource(t.seed + 1))
	slow := t.routers[len(t.routers)-1]
	failures := []trouble{{"kill", "restart"}, {"pause", "resume"}, {"crash", "wipe-restart"}, {"partition", "heal"}, {"kill", "stale-restart"}}
	for round := range 10 {
		victim := []int{leader(), ownerAt(sourceSpeakers[0]), ownerAt(slow.speaker)}[round%3]
		asked, failure, delay := (victim+1)%t.nodes, failures[round%len(failures)], time.Duration(random.Intn(200))
		slow.nap.Store(int64(time.Duration(round%2) * 5 * time.Millisecond))
		t.startChurn()
		time.Sleep(500 * time.Millisecond)
		struck := make(chan []int)
		time.AfterFunc(delay*time.Millisecond, func() { struck <- fault(failure.do, victim) })
		if round < 8 {
			t.changeRules(asked, random, everyChange[round%4])
		}
		// From the fifth round on, a change comes while the one before is still being worked off.
		if round >= 4 {
			t.changeRules(asked, random, everyChange...)
		}
		<-struck
		time.Sleep(time.Second)
		failure.mend(victim)
		t.awaitWhole(victim)
		t.stopChurn()
		slow.nap.Store(0)
		t.converge()
	}
}

// A session that begins after a change never gets the old policy, and leaves no gap by waiting for the new.
// So sources, relays too, and a client of each audience come anew while the shards are at work.
func (t *trial) changeRulesAsPeersReturn() {
	random := rand.New(rand.NewSource(t.seed + 2))
	for round := range 4 {
		t.startChurn()
		time.Sleep(500 * time.Millisecond)
		asked := leader()
		victim := (asked + 1 + round) % t.nodes
		if round%2 == 1 {
			fault("pause", victim)
		}
		t.changeRules(asked, random, everyChange...)
		for _, source := range []int{2, 3, sources - 1 - round/2} {
			t.routers[source].hangUp()
		}
		for _, r := range t.routers {
			if r.audience > 0 && r.address == client(audienceBlock(r.audience), 0).address {
				r.hangUp()
			}
		}
		if time.Sleep(time.Second); round%2 == 1 {
			t.mend("resume", victim)
		}
		t.stopChurn()
		t.converge()
	}
}
