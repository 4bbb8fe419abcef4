package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

// withAmbiguousLogs returns a cluster of b01ab46a whose replicas are all right, and would all have to guess after a restart.
func withAmbiguousLogs(t *testing.T) (o operator, leader *local.Node, followers []*local.Node, sold []string) {
	if *levelElevenRelease == "" {
		t.Skip("it needs -level-11-release")
	}
	t.Parallel()
	o = operate(t, local.Config{Nodes: 3, Groups: 1, NodeBinary: *levelElevenRelease})
	leader, followers = roles(t, o.Cluster, "{t}")
	c := dial(t, leader.Addr)
	fillUnevenly(c, o.Nodes()...)
	sold = scanAndSell(c, "seat")
	o.expectOneState()
	return o, leader, followers, sold
}

// startToGuess starts nodes, which are down, with this release. It returns once they have all guessed.
func startToGuess(t *testing.T, nodes ...*local.Node) {
	for _, n := range nodes {
		n.Binary = binary(t)
		must(t, n.Start())
	}
	for _, n := range nodes {
		eventually(t, n.Name+" guesses", func() bool { return strings.Contains(textOf(t, n.Log), ambiguousWarning) })
	}
}

func guessFile(n *local.Node) string { return filepath.Join(n.Data, "guessed-0") }

func withholdsGuess(n *local.Node) bool {
	_, err := os.Stat(guessFile(n))
	return err == nil
}

// The guesser even saves its state, and all the while its clients get the truth.
func TestAClusterOfLevel11TakesNothingFromANodeThatHasGuessed(t *testing.T) {
	o, leader, followers, sold := withAmbiguousLogs(t)
	guesser, other := followers[0], followers[1]
	guesser.Kill()
	leader.Pause()
	other.Pause()
	startToGuess(t, guesser)
	leader.Resume()
	other.Resume()
	o.expectSold(sold, guesser)
	awaitSnapshots(dial(t, leader.Addr), guesser)

	must(t, other.Stop(bounded(t))) // against the steps
	o.startWith(binary(t), other)
	eventually(t, "can-stop names the guesser", func() bool { // whose report may come too late for it
		_, said, err := pipeThrough(t, nil, "can-stop", leader.Name, "--addr", other.Addr)
		if err == nil {
			t.Fatalf("can-stop agrees: %s", said)
		}
		return strings.Contains(said, "first restart "+guesser.Name)
	})
	o.roll(binary(t), guesser)
	eventually(t, "the guess is gone", func() bool { return !withholdsGuess(guesser) })
	o.roll(binary(t), leader)
	o.expectOneState()
	o.run("upgrade", "finalize")
	o.expectSold(sold, o.Nodes()...)
}

func TestAClusterOfLevel11ThatWasAllDownUsesAGuessOnceNobodyKnowsBetter(t *testing.T) {
	for _, operatorAccepts := range []bool{false, true} {
		t.Run("", func(t *testing.T) {
			o, last, first, _ := withAmbiguousLogs(t)
			for _, n := range o.Nodes() {
				n.Kill()
			}
			startToGuess(t, first...)
			for _, n := range first {
				same(t, withholdsGuess(n), true)
			}
			if operatorAccepts {
				must(t, os.Remove(guessFile(first[0])))
				eventually(t, "two of three are vouched for", func() bool {
					_, err := o.Run(bounded(t), "recover", "--yes", "--addr", first[0].Addr)
					return err == nil || dial(t, first[0].Addr).do("EXISTS", "{t}mark") == int64(1)
				})
			} else {
				startToGuess(t, last)
			}
			for _, n := range first {
				must(t, n.WaitReady(bounded(t)))
				dial(t, n.Addr).store("{t}later", "bob")
			}
			eventually(t, "no guess is withheld", func() bool { return !slices.ContainsFunc(o.Nodes(), withholdsGuess) })
		})
	}
}
