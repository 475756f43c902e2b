// docs/deployment.md: who may change the cluster from a node's own machine, and what a removed node can still do.
// docs/runbook.md: the commands of last resort, and changes of the nodes that must be refused.

package main

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"
)

var access = []probeCase{
	{"access: other users of the machine change nothing", localUsers},
	{"access: secrets are in files that others cannot read", secretFiles},
	{"access: a removed node learns nothing, and commands nothing", removedNode},
}

var lastResorts = []probeCase{
	{"resort: no change of the nodes costs a session while two are dead", changeNodesWhileDegraded},
	{"resort: survivors go on without machines that are gone", recoverWithout},
	{"resort: one command stops all", stopAll},
}

func (p *probe) refused(node int, arguments ...string) {
	out, err := stratus(node, arguments...)
	p.check(err != nil, "%v on node %d says %q", arguments, node, out)
}

func localUsers(p *probe) {
	s := p.connect(newClient())
	nobody := []string{"exec", "--node", "1", "--", "setpriv", "--reuid", "65534", "--regid", "65534", "--clear-groups"}
	out, err := lab(append(nobody, "stratus", "show", "summary")...)
	p.check(err == nil, "another user may not read: %s", out)
	for _, command := range []string{"peer disable " + s.address.String(), "peer clear " + s.address.String(), "node drain n2", "cluster stop --force"} {
		out, err = lab(append(append(nobody, "stratus"), strings.Fields(command)...)...)
		p.check(err != nil, "another user's %q says %q", command, out)
	}
	peer := "/v1/peers/" + s.address.String()
	for _, request := range []string{
		"POST " + peer + "/disable", "POST " + peer + "/clear", "POST /v1/nodes/n2/drain", "DELETE /v1/nodes/n2", "POST /v1/nodes", "POST /v1/config",
		"POST /v1/config/confirm", "POST /v1/cluster/stop", "POST /v1/quarantine/" + s.address.String() + "/release",
	} {
		const ask = `exec 3<>/dev/tcp/127.0.0.1/7180; printf '%s HTTP/1.1\r\nHost: 127.0.0.1:7180\r\nContent-Type: application/json\r\n` +
			`Content-Length: 14\r\n\r\n{"force":true}' "$0" >&3; head -1 <&3`
		out, _ = lab(append(nobody, "bash", "-c", ask, request)...)
		p.check(strings.Contains(out, " 403") || strings.Contains(out, " 401"), "%s over loopback gets %q", request, out)
	}
	p.passes(s, p.connect(newClient()), newPrefix())
}

func secretFiles(p *probe) {
	first := inLab("first/stratus.toml")
	p.need(os.Mkdir(filepath.Dir(first), 0o755))
	p.stratus(0, "init", "--config", first)
	info, err := os.Stat(first)
	p.need(err)
	p.check(info.Mode()&0o077 == 0, "init writes mode %v", info.Mode())

	sp := newClient()
	sp.prepare = signWith("from a file")
	p.write(inLab("key"), []byte("from a file\n"))
	p.need(os.Chmod(inLab("key"), 0o644))
	file := draft(groupText("role = 'client'\npassword_file = 'key'", sp))
	p.refused(0, "config", "apply", "--force", file)
	p.need(os.Chmod(inLab("key"), 0o600))
	p.stratus(0, "config", "apply", "--force", file)
	p.bothWays(p.reconnect(sp))
	for _, file := range filesWith(diskOf(1), "from a file") {
		info, _ := os.Stat(file)
		p.check(info.Mode()&0o007 == 0, "%s has the password, and mode %v", file, info.Mode())
	}
}

func filesWith(folder, text string) (files []string) {
	filepath.WalkDir(folder, func(file string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if content, _ := os.ReadFile(file); bytes.Contains(content, []byte(text)) {
				files = append(files, file)
			}
		}
		return nil
	})
	return files
}

// One node runs on after its removal, and is then restarted. Another is removed while it is paused, and so is never told.
func removedNode(p *probe) {
	reconfigure("")
	from, to := p.connect(newClient()), p.connect(newClient())
	p.stratus(0, "node", "remove", "n4")
	fault("pause", 3)
	time.Sleep(time.Second)
	p.stratus(0, "node", "remove", "n3")
	const secret = "set after they left"
	p.write(inLab("later.toml"), []byte(p.stratus(0, "config", "show")+"\n[group.later]\nrole = 'client'\npassword = '"+secret+"'\n"))
	p.stratus(0, "config", "apply", "--force", inLab("later.toml"))
	p.check(filesWith(diskOf(0), secret) != nil && remembers(0, secret), "the probe cannot find the password even on a member")
	fault("resume", 3)
	for _, next := range []string{"restart", "wipe-restart", "crash"} {
		time.Sleep(2 * time.Second)
		sideBySide(2, 2, func(i int) {
			for _, command := range []string{"peer disable " + from.address.String(), "cluster stop --force"} {
				stratus(3+i, strings.Fields(command)...)
			}
		})
		for _, node := range []int{3, 4} {
			p.check(filesWith(diskOf(node), secret) == nil && !remembers(node, secret), "node %d has the password", node)
		}
		p.passes(from, to, newPrefix())
		fault(next, 3, 4)
	}
	p.check(runs(0) && runs(1) && runs(2), "a removed node has stopped a member")
}

// withoutNodes is the lab's configuration less those nodes.
func (p *probe) withoutNodes(nodes ...int) string {
	sections := strings.Split(string(p.read(inLab("stratus.toml"))), "\n[[node]]")
	for _, node := range nodes {
		sections[1+node] = ""
	}
	text := sections[0]
	for _, section := range sections[1:] {
		if section != "" {
			text += "\n[[node]]" + section
		}
	}
	p.write(inLab("fewer.toml"), []byte(text))
	return inLab("fewer.toml")
}

// Each command may be refused or carried out. Either way the sessions must outlast a hold time.
func changeNodesWhileDegraded(p *probe) {
	from, to := p.connect(newClient()), p.connect(newClient())
	all := sendTable(from, 5000)
	p.refused(0, "config", "apply", "--force", "--remove-nodes", "--confirm-within", "5s", p.withoutNodes(2, 3))
	fault("kill", 3, 4)
	for _, command := range [][]string{
		{"config", "apply", "--if-version", "1", "--remove-nodes", p.withoutNodes(1)}, {"node", "remove", "n2"}, {"node", "drain", "n2"},
		{"node", "add", "n5", "192.0.2.15:7179"}, {"node", "add", "n6", "192.0.2.16:7179"}, {"node", "remove", "n1"},
	} {
		out, _ := stratus(0, command...)
		say("%v: %s", command[:3], strings.TrimSpace(out))
		p.passes(to, from, newPrefix())
	}
	time.Sleep(10 * time.Second)
	p.holdsAll(to, all)
	fault("restart", 3, 4)
	p.check(await(patience, func() bool {
		_, err := stratus(0, "config", "apply", "--force", "--remove-nodes", draft(""))
		return err == nil
	}), "the five nodes cannot be put back")
	p.check(whole(0), "the cluster does not settle")
	p.passes(to, from, newPrefix())
}

func recoverWithout(p *probe) {
	reconfigure(costOf(5101))
	fault("kill", 2, 3, 4)
	time.Sleep(2 * time.Second)
	// Three empty disks must not make a majority with the two survivors.
	fault("wipe-restart", 2, 3, 4)
	time.Sleep(5 * time.Second)
	if s, err := newClient().connect(); err == nil {
		p.sessions = append(p.sessions, s)
		p.check(false, "a majority of empty disks serves a new client")
	}
	fault("kill", 2, 3, 4)
	without := []string{"cluster", "recover", "--config", inLab("stratus.toml"), "--node", "n1", "--data-dir", diskOf(1), "--with", "n0", "n1", "--without", "n2", "n3", "n4"}
	p.refused(1, append(without, "--force")...)
	fault("crash", 0, 1)
	p.refused(1, without...)
	p.stratus(1, append(without, "--force")...)
	fault("restart", 0, 1)
	p.passes(p.reconnect(newClient()), p.reconnect(newClient()), newPrefix())
	p.check(whole(0) && p.inForce(0, 5101), "the survivors lack the configuration, or a node")
	p.stratus(0, "config", "apply", "--force", p.withoutNodes(4))
	fault("wipe-restart", 2, 3)
	p.check(whole(0), "new machines do not join")
	p.stratus(0, "config", "apply", "--force", draft(""))
	p.revive("wipe-restart", 4)
}

func stopAll(p *probe) {
	all := []*session{p.connect(newClient()), p.connect(newClient()), p.connect(newClient())}
	p.refused(0, "cluster", "stop")
	p.passes(all[0], all[1], newPrefix())
	fault("kill", 4)
	p.stratus(2, "cluster", "stop", "--force")
	for _, s := range all {
		p.endsWith(s, notification{6, 2})
	}
	for node := range 4 {
		p.check(await(patience, func() bool { return !runs(node) }), "node %d runs on", node)
	}
}
