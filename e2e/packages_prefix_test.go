package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

// An ID that is too old is the quickest way to an unknown outcome.
func TestBehindATagThePackagesGiveAnIDThatLeadsToItsGroup(t *testing.T) {
	t.Parallel()
	untimed(t)
	url := startSidecar(t, startCluster(t, local.Config{Nodes: 1, Groups: 4}), "--tag", "shop").url()
	for name, program := range driverPrograms {
		t.Run(name, func(t *testing.T) {
			expectStory(t, name, startDriver(t, append(program(t), url, "60000")), fmt.Sprintf(`incr %[1]s @ -> unknown %[1]s{shop}
				incr %[1]s{shop} @ -> unknown %[1]s{shop}
				incr %[2]s @ -> won 1
				incr %[2]s{shop} @ -> won 1
				cancel %[2]s{shop} @ -> won 1
				incr %[2]s{bar} @ -> refused`, "01000000-0000-7000-8000-000000000000", newID()))
		})
	}
}

// A proxy of b01ab46a takes no option in LOCATE, and its verdicts do not say who won.
func TestThePackagesSendNoWriteToAProxyThatIsTooOld(t *testing.T) {
	t.Parallel()
	url := fakeProxyThatLocates(t, "-ERR wrong number of arguments for 'locate' command\r\n", func(words []any) string {
		t.Errorf("the proxy was sent %v", words)
		return "*6\r\n+committed\r\n:0\r\n:1\r\n:2\r\n:0\r\n:0\r\n"
	})
	for name, program := range driverPrograms {
		t.Run(name, func(t *testing.T) {
			expectStory(t, name, startDriver(t, append(program(t), url, "60000")), strings.Join([]string{
				"incr - n -> refused", fmt.Sprintf("incr %s/1 n -> refused", newID()), "write - SINCE 1 DEL n -> refused",
			}, "\n"))
		})
	}
}

// A client that has not reached its proxy cannot tell whether that has a tag. A node would look for a bare ID in the wrong group.
func TestAPackageThatDoesNotKnowTheTagGivesAnIDThatOnlyAPackageTakes(t *testing.T) {
	t.Parallel()
	untimed(t)
	c := startCluster(t, local.Config{Nodes: 1, Groups: 4})
	url := startSidecar(t, c, "--tag", "shop").url()
	const notReady = "-NOTREADY no leader\r\n"
	down := fakeProxyThatLocates(t, notReady, func([]any) string { return notReady })
	for name, program := range driverPrograms {
		t.Run(name, func(t *testing.T) {
			id, working := newID(), startDriver(t, append(program(t), url, "60000"))
			expectStory(t, name, working, fmt.Sprintf("incr %s @ -> won 1", id))
			expectStory(t, name, startDriver(t, append(program(t), down, "50")), fmt.Sprintf(`incr %[1]s @ -> unknown %[1]s{}
				incr %[1]s{} @ -> unknown %[1]s{}
				cancel %[1]s @ -> unknown %[1]s{}
				cancel %[1]s{shop} @ -> unknown %[1]s{shop}`, id))
			if said := fmt.Sprint(dial(t, c.Addrs()[0]).do("CANCEL", name, fmt.Sprintf("%s{}", id))); !strings.HasPrefix(said, "ERR") {
				t.Errorf("a node said %s", said)
			}
			expectStory(t, name, working, fmt.Sprintf("incr %[1]s{} @ -> won 1\ncancel %[1]s{} @ -> won 1", id))
		})
	}
}
