package e2e

import (
	"os/exec"
	"regexp"
	"runtime"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

func TestEachCaseOfBenchFleetRunsAtASmallSize(t *testing.T) {
	heavy(t)
	for name, want := range map[string]string{
		"found":     `kill: .* map \+0`,
		"join":      `6 members, 0 counted as replaced`,
		"moves":     `moving: .* map \+[1-9]`,
		"starve":    `after .*: [1-9]\d* served`,
		"reconnect": `300 connections have written`,
		"age":       `[1-9]\d* operations/s`,
		"restart":   `after a sale: .* GB ready`,
	} {
		t.Run(name, func(t *testing.T) {
			if name == "starve" && runtime.GOOS != "linux" {
				t.Skip("it needs Linux")
			}
			out, err := exec.CommandContext(bounded(t), binary(t), "bench", "fleet", name, "--size", "0.01", "--window", "300ms").CombinedOutput()
			if err != nil || !regexp.MustCompile(want).Match(out) {
				t.Errorf("%v; want %s in:\n%s", err, want, out)
			}
		})
	}
}

func TestEveryNodeLearnsOfANewLeaderWithoutANewMap(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 8, Groups: 1, Replicas: 3})
	old, term, err := c.Leader(bounded(t), 0)
	must(t, err)
	before, err := c.Status(bounded(t))
	must(t, err)
	old.Kill()
	for _, n := range c.Running() {
		eventually(t, n.Name+" knows the new leader", func() bool {
			m, err := n.Map(bounded(t))
			return err == nil && m.Groups[0].Term > term && m.Groups[0].Leader != 0
		})
	}
	after, err := c.Status(bounded(t))
	must(t, err)
	same(t, after.Version, before.Version)
}

func TestNodesThatJoinTogetherReplaceNobodyAndGetOneMap(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3, Groups: 2, GrowsTo: 12})
	_, err := c.AddMany(bounded(t), 9)
	must(t, err)
	for _, n := range c.Nodes() {
		eventually(t, n.Name+" lists all, and none as replaced", func() bool {
			m, err := n.Map(bounded(t))
			return err == nil && len(m.Nodes) == 12 && len(m.Incarnations()) == 0
		})
	}
}
