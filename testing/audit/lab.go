// The lab and the cluster, through their commands alone.

package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

func say(format string, arguments ...any) {
	fmt.Printf("%6.1f  %s\n", now().Seconds(), fmt.Sprintf(format, arguments...))
}

func lab(arguments ...string) (string, error) {
	out, err := exec.Command("stratus-lab", arguments...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("stratus-lab %s: %w: %s", strings.Join(arguments, " "), err, out)
	}
	return string(out), err
}

func stratus(node int, arguments ...string) (string, error) {
	return lab(append([]string{"exec", "--node", strconv.Itoa(node), "--", "stratus"}, arguments...)...)
}

// fault returns the nodes that were hit. If the lab cannot do it, the run is worth nothing.
func fault(kind string, targets ...any) (nodes []int) {
	arguments := []string{"fault", kind}
	for _, target := range targets {
		arguments = append(arguments, fmt.Sprint(target))
	}
	out, err := lab(arguments...)
	must(err)
	say("%s %v", strings.TrimSpace(out), targets)
	for _, word := range strings.Fields(strings.ReplaceAll(out, ",", " ")) {
		if node, err := strconv.Atoi(word); err == nil {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func ownerOf(sp speaker) string { return "owner-of:" + sp.address.String() }

// copiesOf gives the session's standbys, and then its owner.
func copiesOf(sp speaker) (nodes []int) {
	var peer struct {
		Owner    string
		Standbys []string
	}
	var out string
	whole := await(patience, func() bool {
		out, _ = stratus(0, "--json", "show", "peer", sp.address.String())
		return json.Unmarshal([]byte(out), &peer) == nil && len(peer.Standbys) == 2
	})
	if !whole {
		must(fmt.Errorf("the session does not have three copies: %s", out))
	}
	for _, name := range append(peer.Standbys, peer.Owner) {
		var node int
		_, err := fmt.Sscanf(name, "n%d", &node)
		must(err)
		nodes = append(nodes, node)
	}
	return nodes
}

func ownerAt(sp speaker) int { return copiesOf(sp)[2] }

// showCluster says whether the node calls the cluster settled, and how many nodes it has that are not up.
func showCluster(node int) (settled bool, missing int) {
	var answer struct {
		Cluster struct {
			Settled bool
			Nodes   []struct{ State string }
		}
	}
	out, err := stratus(node, "--json", "show", "cluster")
	if err != nil || json.Unmarshal([]byte(out), &answer) != nil {
		return false, 0
	}
	for _, n := range answer.Cluster.Nodes {
		if n.State != "up" && n.State != "unsaved" {
			missing++
		}
	}
	return answer.Cluster.Settled, missing
}

// whole waits until the node says that all are up and every session has its copies.
func whole(node int) bool {
	time.Sleep(500 * time.Millisecond)
	return await(60*time.Second, func() bool {
		time.Sleep(150 * time.Millisecond)
		settled, missing := showCluster(node)
		return settled && missing == 0
	})
}

// must ends the run if a step that only prepares a check has failed.
func must(err error) {
	if err != nil {
		say("FAILED %v", err)
		os.Exit(1)
	}
}

func leader() (node int) {
	await(30*time.Second, func() bool {
		out, _ := stratus(0, "show", "cluster")
		_, rest, _ := strings.Cut(out, "led by n")
		_, err := fmt.Sscanf(rest, "%d", &node)
		return err == nil
	})
	return node
}

// The variable tells the peers' process where the lab keeps the configuration and the logs.
const filesVariable = "AUDIT_LAB_FILES"

func filesFolder(upOutput string) string {
	words := strings.Fields(upOutput)
	return strings.TrimSuffix(words[len(words)-1], ".")
}

func keepLogs() {
	folder, err := os.MkdirTemp("", "stratus-audit-failed-")
	if err == nil && exec.Command("cp", "-r", os.Getenv(filesVariable)+"/.", folder).Run() == nil {
		fmt.Println("the nodes' logs are in", folder)
	}
}

func inLab(name string) string { return filepath.Join(os.Getenv(filesVariable), name) }

func diskOf(node int) string { return inLab(fmt.Sprint("n", node)) }

// draft writes the lab's configuration with more sections, and returns the file's name.
func draft(more string) string {
	base, err := os.ReadFile(inLab("stratus.toml"))
	must(err)
	must(os.WriteFile(inLab("draft.toml"), []byte(string(base)+"\n"+more+"\n"), 0o644))
	return inLab("draft.toml")
}

// clientFamilies is the line of the lab's clients. A session that moves to a group with other families is reset.
func clientFamilies() string {
	base, err := os.ReadFile(inLab("stratus.toml"))
	must(err)
	return string(regexp.MustCompile(`(?m)^families = .*`).Find(base))
}

// reconfigure applies a draft, and gives all nodes time to hear of it.
func reconfigure(more string) {
	_, err := stratus(0, "config", "apply", "--force", draft(more))
	must(err)
	time.Sleep(200 * time.Millisecond)
}

// logged says whether some line in the nodes' logs has all the words.
func logged(words ...string) bool {
	files, _ := filepath.Glob(inLab("*.log"))
	return slices.ContainsFunc(files, func(file string) bool {
		text, _ := os.ReadFile(file)
		return slices.ContainsFunc(strings.Split(string(text), "\n"), func(line string) bool {
			return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(line, word) })
		})
	})
}
