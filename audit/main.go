// The audit checks Stratus's promises from outside: it shares nothing with Stratus or with
// the lab's checker, and knows only the RFCs, the documents and the commands.
//
//	audit/run                      every part, each in a lab of its own: about eight minutes
//	audit/run -seed 2 five storm   some parts, with another table, churn and storm
//	audit/run "odd: hold time"     the probes whose names begin so
package main

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"time"
)

var (
	seed   = flag.Int64("seed", 1, "another table, churn and storm")
	inside = flag.Bool("inside", false, "the lab is up, and this process is among its peers")
)

// A part with no steps is a set of probes.
type part struct {
	name    string
	nodes   int
	options []string // for `stratus-lab up`
	steps   []func(*trial)
}

var everyFault = []func(*trial){
	(*trial).dieWhileTablesComeIn, (*trial).dieWhileTablesGoOut, (*trial).failUnderChurn, (*trial).failWhileQuiet,
	(*trial).dieTwoAtOnce, (*trial).cutOffMinority, (*trial).loseMajority, (*trial).peel,
}

var parts = []part{
	{"three", 3, nil, everyFault},
	{"five", 5, []string{"--doors", "5"}, everyFault},
	{"sixteen", 16, nil, everyFault},
	{"storm", 5, nil, []func(*trial){(*trial).dieWhileTablesComeIn, (*trial).tormentOneNode, (*trial).tormentAll, (*trial).peel}},
	{"half-dead", 3, nil, []func(*trial){(*trial).dieWhileTablesComeIn, (*trial).halfDie}},
	{"routed", 6, []string{"--racks", "3"}, []func(*trial){(*trial).dieWhileTablesComeIn, (*trial).tormentOneNode, (*trial).peel}},
	{"door", 8, nil, []func(*trial){(*trial).crowdIn, (*trial).failAtTheDoor, (*trial).peel}},
	{"settled", 7, nil, []func(*trial){(*trial).dieWhileTablesComeIn, (*trial).trustSettled, (*trial).peel}},
	{"rest", 5, nil, []func(*trial){(*trial).dieWhileTablesComeIn, (*trial).failAtRest, (*trial).peel}},
	{"rivals", 5, nil, []func(*trial){(*trial).dieWhileTablesComeIn, (*trial).raiseThePast, (*trial).peel}},
}

func partNamed(name string) part {
	if i := slices.IndexFunc(parts, func(p part) bool { return p.name == name }); i >= 0 {
		return parts[i]
	}
	return part{name: name, nodes: 3}
}

func main() {
	flag.Parse()
	if *inside {
		partNamed(flag.Arg(0)).runInside()
		return
	}
	var failed []string
	for _, name := range flag.Args() {
		if !partNamed(name).runInLab() {
			failed = append(failed, name)
		}
	}
	fmt.Printf("\n%d of %d parts passed; failed: %v\n", flag.NArg()-len(failed), flag.NArg(), failed)
	if len(failed) > 0 {
		os.Exit(1)
	}
}

func (p part) runInside() {
	time.AfterFunc(10*time.Minute, func() {
		say("FAILED by taking too long")
		os.Exit(1)
	})
	if p.steps == nil && !runProbes(p.name) || p.steps != nil && !runTrial(p, *seed) {
		os.Exit(1)
	}
}

func (p part) runInLab() bool {
	fmt.Printf("\n== %s, on %d nodes\n", p.name, p.nodes)
	out, err := lab(append([]string{"up", "--nodes", fmt.Sprint(p.nodes), "--config", "examples/open-lab.toml"}, p.options...)...)
	if err != nil {
		fmt.Println(err)
		return false
	}
	defer lab("down")
	os.Setenv(filesVariable, filesFolder(out))
	self, _ := os.Executable()
	peers := exec.Command("stratus-lab", "exec", "--", self, "-inside", "-seed", fmt.Sprint(*seed), p.name)
	peers.Stdout, peers.Stderr = os.Stdout, os.Stderr
	passed := peers.Run() == nil
	if !passed {
		keepLogs()
	}
	return passed
}
