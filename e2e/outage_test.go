package e2e

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/server"
)

func TestAWaitingGroupSaysWhyAndWhatToDo(t *testing.T) {
	o := operate(t, local.Config{})
	o.cutPower(o.Nodes()[:2]...)
	says := func(text string) bool {
		missing := func(words string) bool { return !strings.Contains(text, words) }
		return missing("empty") && !slices.ContainsFunc([]string{ // an empty node ends no wait
			"groups 0-3 and the placement group", "down: n3", "not yet rejoined: n1, n2",
			"Start n3 again", "'verdict recover'",
		}, missing)
	}
	if text, err := o.Run(bounded(t), "status"); err == nil || !says(string(text)) {
		t.Errorf("status ended with %v:\n%s", err, text)
	}
	eventually(t, "the log says why", func() bool { return says(o.Node("n2").Tail(20)) })

	reply, err := http.Get(o.Node("n1").URL("/overview"))
	must(t, err)
	defer reply.Body.Close()
	var page server.Status
	must(t, json.NewDecoder(reply.Body).Decode(&page))
	if len(page.Outages) != 1 || !says(page.Outages[0].Label+page.Outages[0].Why+page.Outages[0].Advice) {
		t.Errorf("the page gets %+v", page.Outages)
	}
}

func TestCanStopTellsBeforehand(t *testing.T) {
	o := operate(t, local.Config{})
	writes, spare := o.tally(), o.add()
	o.refuses(`no node is named "n9"`, "can-stop", "n9")
	for _, n := range o.Nodes()[:3] {
		o.run("can-stop", n.Name)
		must(t, n.Stop(bounded(t)))
		writes.advance()
		must(t, n.Start())
		must(t, n.WaitReady(bounded(t)))
	}

	o.Node("n3").Kill()
	o.awaitLeaders()
	o.refuses("groups 0-3 and the placement group would not serve without n2", "can-stop", "n2")
	out, _ := o.Run(bounded(t), "can-stop", "n2", "--json")
	same(t, jsonLines[server.StopAnswer](t, out), "[{n2  false [0 1 2 3 65535] [] []}]")
	o.run("can-stop", "n3")
	o.run("can-stop", spare.Name)
	if text := o.statusText(); !bytes.Contains(text, []byte("down: n3")) || bytes.Contains(text, []byte("lagging")) {
		t.Errorf("status:\n%s", text)
	}
}

// readiness returns what /readyz says, or why it could not be asked.
func readiness(n *local.Node) string {
	reply, err := http.Get(n.URL("/readyz"))
	if err != nil {
		return err.Error()
	}
	defer reply.Body.Close()
	text, _ := io.ReadAll(reply.Body)
	return string(bytes.TrimSpace(text))
}

// The spare has no replica, but may have lost the record of one that was removed.
func TestANodeIsNotReadyUntilItHasRejoinedEveryGroup(t *testing.T) {
	o := operate(t, local.Config{})
	spare := o.add()
	o.cutPower(spare)
	same(t, readiness(spare), "the node has yet to rejoin groups 0-3 and the placement group")
	for _, n := range o.Nodes()[:3] {
		must(t, n.Start())
	}
	must(t, spare.WaitReady(bounded(t)))
}
