package main

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// A setup is a store and a way of using it. README.md explains the names.
type setup struct {
	name, label string
	etcd        bool
	groups      int           // Verdict's
	timeout     time.Duration // for elections; zero leaves it to --election-timeout
	heartbeat   time.Duration // etcd's; zero is a tenth of the timeout
	access      access
}

const setupSyntax = "verdict:GROUPS, plain, blind[+health]:DEADLINE[/PAUSE] or idempotent[+health]:DEADLINE[/PAUSE], " +
	"and after any of etcd's perhaps @TIMEOUT[/HEARTBEAT]"

func parseSetup(name string, retention time.Duration) (setup, error) {
	client, timing, hasTiming := strings.Cut(name, "@")
	s, ok := parseClient(client, retention)
	s.name = client
	if ok && hasTiming {
		s.timeout, s.heartbeat, ok = parseDurations(timing)
		ok = ok && s.etcd
		s.name += fmt.Sprint("@", s.timeout)
		s.label = strings.Replace(s.label, "etcd", "etcd at "+timing, 1)
	}
	if !ok {
		return setup{}, fmt.Errorf("--setups has %q; give %s", name, setupSyntax)
	}
	return s, nil
}

func parseClient(name string, retention time.Duration) (_ setup, ok bool) {
	kind, arg, _ := strings.Cut(name, ":")
	retry, healthCheck := strings.CutSuffix(kind, "+health")
	groups, groupsErr := strconv.Atoi(arg)
	deadline, pause, hasDeadline := parseDurations(arg)
	switch {
	case name == "plain":
		return setup{label: "etcd, no retry", etcd: true}, true
	case kind == "verdict" && groupsErr == nil:
		label := fmt.Sprintf("Verdict, %d groups", groups)
		if groups == 1 {
			label = "Verdict, 1 group"
		}
		return setup{label: label, groups: groups}, true
	case (retry == "blind" || retry == "idempotent") && hasDeadline:
		s := setup{label: fmt.Sprintf("etcd, %s retry after %s", retry, arg), etcd: true}
		s.access = access{Deadline: deadline, RetryPause: cmp.Or(pause, defaultRetryPause), HealthCheck: healthCheck}
		if retry == "idempotent" {
			s.access.Retention = retention
		}
		if healthCheck {
			s.label += ", health checks"
		}
		return s, true
	}
	return setup{}, false
}

// parseDurations reads FIRST or FIRST/SECOND. Those that are given must be positive.
func parseDurations(text string) (first, second time.Duration, ok bool) {
	firstText, secondText, hasSecond := strings.Cut(text, "/")
	first, _ = time.ParseDuration(firstText) // zero after an error
	second, _ = time.ParseDuration(secondText)
	return first, second, first > 0 && (second > 0 || !hasSecond)
}
