// Failures that are expected, for as long as the list of cases calls their bug open.

package main

import (
	"os"
	"regexp"
	"strings"
)

// A probe is excused only if its first complaint is this one.
var expectedFailures = []struct{ bug, probe, complaint string }{}

// openBug gives the number of the open bug that explains a probe's failures, or "".
func openBug(probe string, failures []string) string {
	cases, _ := os.ReadFile("testing/cases/list.txt")
	for _, it := range expectedFailures {
		isOpen := regexp.MustCompile(`(?m)^` + it.bug + ` +open `).Match(cases)
		if isOpen && it.probe == probe && strings.HasPrefix(failures[0], it.complaint) {
			return it.bug
		}
	}
	return ""
}
