// The audit checks Stratus's promises from outside: it shares nothing with Stratus or with
// the lab's checker, and knows only the RFCs, the documents and the commands.
// README.md says how to run it.
package main

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

var (
	seed   = flag.Int64("seed", 1, "another table, churn and storm")
	cubic  = flag.Bool("cubic", false, "the peers use CUBIC, whatever this kernel prefers")
	inside = flag.Bool("inside", false, "the lab is up, and this process is among its peers")
)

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
	if !p.planted && logged("panicked") {
		say("FAILED a node panicked")
		os.Exit(1)
	}
}

func (p part) runInLab() bool {
	defer func(from moment) { fmt.Printf("== %s took %.0f s\n", p.name, (now() - from).Seconds()) }(now())
	fmt.Printf("\n== %s, on %d nodes\n", p.name, p.nodes)
	if p.planted {
		program, _ := filepath.Abs(plantedProgram)
		os.Setenv("STRATUS_BIN", program)
		defer os.Unsetenv("STRATUS_BIN")
	}
	out, err := lab(append([]string{"up", "--nodes", fmt.Sprint(p.nodes), "--config", "examples/open-lab.toml"}, p.options...)...)
	if err != nil {
		fmt.Println(err)
		return false
	}
	defer lab("down")
	os.Setenv(filesVariable, filesFolder(out))
	if strings.HasPrefix(p.name, "disk") {
		defer unmountSmallDisks(p.nodes)
		if err := mountSmallDisks(p.nodes); err != nil {
			fmt.Println(err)
			return false
		}
	}
	self, _ := os.Executable()
	peers := exec.Command("stratus-lab", "exec", "--", self, "-inside", "-seed", fmt.Sprint(*seed), fmt.Sprint("-cubic=", *cubic), p.name)
	peers.Stdout, peers.Stderr = os.Stdout, os.Stderr
	passed := peers.Run() == nil
	if !passed {
		keepLogs()
	}
	return passed
}
