package e2e

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

func scrape(t testing.TB, n *local.Node) string {
	t.Helper()
	res, err := http.Get("http://" + n.Admin + "/metrics")
	must(t, err)
	defer res.Body.Close()
	text, err := io.ReadAll(res.Body)
	if must(t, err); res.StatusCode != http.StatusOK {
		t.Fatalf("%s: %s", res.Status, text)
	}
	return string(text)
}

// metric returns the sum of n's series that start with verdict_ and then prefix.
func metric(t testing.TB, n *local.Node, prefix string) (sum float64) {
	t.Helper()
	for line := range strings.Lines(scrape(t, n)) {
		if strings.HasPrefix(line, "verdict_"+prefix) {
			v, err := strconv.ParseFloat(strings.TrimSpace(line[strings.LastIndex(line, " "):]), 64)
			must(t, err)
			sum += v
		}
	}
	return sum
}

func TestMetricsTellWhatClientsWereTold(t *testing.T) {
	t.Parallel()
	c := startCluster(t, local.Config{})
	leader, _ := roles(t, c, "seat")
	rules, err := os.ReadFile("../deploy/alerts.yml")
	must(t, err)
	t.Run("alerts", func(t *testing.T) {
		text := scrape(t, leader) + startSidecar(t, c).page("/metrics")
		for _, name := range regexp.MustCompile(`verdict_\w+`).FindAllString(string(rules), -1) {
			if !regexp.MustCompile(`(?m)^` + name + `[ {]`).MatchString(text) {
				t.Errorf("an alert uses %s, which is not exported", name)
			}
		}
	})

	conn := dial(t, leader.Addr)
	for range 3 {
		same(t, verdictOf(conn.do("CANCEL", "seat", newID())), "not-applied")
	}
	same(t, metric(t, leader, `outcomes_total{outcome="not-applied",reason="cancelled",request="write"}`), 3)
	conn.commit(newID(), "SET", "seat", "held")
	conn.served("GET", "seat")
	for _, name := range []string{
		`outcomes_total{outcome="committed"`, "reads_total", "fsync_duration_seconds_count", "memory_used_bytes", "marks_total",
		`request_duration_seconds_count{request="write"}`, `request_duration_seconds_count{request="read"}`,
	} {
		if metric(t, leader, name) == 0 {
			t.Errorf("%s is zero", name)
		}
	}

	local.Kill(slices.DeleteFunc(c.Running(), func(n *local.Node) bool { return n == leader })...)
	refused := metric(t, leader, "refused_reads_total")
	same(t, isError(conn.do("GET", "seat"), "REFUSED"), true)
	same(t, verdictOf(conn.do("REQ", newID(), "SET", "seat", "sold")), "unknown")
	same(t, metric(t, leader, "refused_reads_total") > refused, true)
	same(t, metric(t, leader, `outcomes_total{outcome="unknown",reason="cut-off",request="write"}`) > 0, true)
}

func TestMetricsFollowAProposalThroughAnElection(t *testing.T) {
	t.Parallel()
	c := startCluster(t, local.Config{ElectionTimeout: testTimeout / 40, ServeFlags: withoutSuspicion})
	leader, others := roles(t, c, "seat")
	origin := others[0]
	conn := dial(t, origin.Addr)
	conn.commit(newID(), "SET", "seat", "held")
	settled := metric(t, origin, "outcome_after_election_seconds_count")

	leader.Pause()
	eventually(t, "a proposal is seen to wait", func() bool {
		conn.send("REQ", newID(), "SET", "seat", "sold")
		must(t, conn.flush())
		return metric(t, origin, "pending_proposals") > 0 && metric(t, origin, "oldest_pending_proposal_seconds") > 0.1
	})
	leader.Kill()
	eventually(t, "it is seen to settle", func() bool {
		return metric(t, origin, "pending_proposals") == 0 && metric(t, origin, "outcome_after_election_seconds_count") > settled
	})
}

// A tab is a page in headless Chromium.
type tab struct {
	t   *testing.T
	ctx context.Context
}

func openTab(t *testing.T, url string) tab {
	needProgram(t, "chromium", "chromium")
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.NoSandbox, chromedp.WSURLReadTimeout(testTimeout))
	ctx, stop := chromedp.NewExecAllocator(bounded(t), options...)
	t.Cleanup(stop)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	must(t, chromedp.Do(ctx, chromedp.Navigate(url)))
	return tab{t, ctx}
}

// text returns the text of all elements that match selector.
func (p tab) text(selector string) string {
	p.t.Helper()
	text, err := chromedp.Run(p.ctx, chromedp.Evaluate[string](fmt.Sprintf("[...document.querySelectorAll(%q)].map(e => e.textContent).join(' ')", selector)))
	must(p.t, err)
	return text
}

func (p tab) await(selector, pattern string) {
	p.t.Helper()
	want := regexp.MustCompile(pattern)
	eventually(p.t, selector+" matches "+pattern, func() bool { return want.MatchString(p.text(selector)) })
}

// lookUp asks again while the answer is unknown, unless that is wanted: a busy
// machine can cut a node off.
func (p tab) lookUp(id any, want string) {
	p.t.Helper()
	eventually(p.t, "a lookup is answered", func() bool {
		must(p.t, chromedp.Do(p.ctx, chromedp.SetValue("#id", fmt.Sprint(id)), chromedp.Click("#lookup button")))
		p.await("#findings", ".")
		return want == "unknown" || !strings.Contains(p.text("#findings .badge"), "unknown")
	})
	same(p.t, p.text("#findings .badge"), want)
}

func TestStatusPage(t *testing.T) {
	heavy(t)
	t.Parallel()
	c := startCluster(t, local.Config{Nodes: 4, Replicas: 3})
	victim, others := roles(t, c, "seat")
	host := others[0]
	page, conn := openTab(t, "http://"+host.Admin), dial(t, host.Addr)
	page.await("#summary", "^4 of 4 groups led · 4 of 4 nodes up$")
	page.await("#groups b", `^n\d( n\d){4}$`)
	page.await("#settings", "retention 5 min")

	committed, cancelled, unsent := newID(), newID(), newID()
	position := conn.commit(committed, "SET", "seat", "held").([]any)
	same(t, verdictOf(conn.do("CANCEL", "seat", cancelled)), "not-applied")
	page.lookUp(committed, "committed")
	page.await("#findings", fmt.Sprintf("group %v, term %v, index %v, offset %v", position[1:5]...))
	page.lookUp(cancelled, "not-applied")
	page.lookUp("<b>seat</b>", "error")
	page.lookUp("01000000-0000-7000-8000-000000000000", "expired")
	eventually(t, "traffic shows", func() bool {
		conn.commit(newID(), "SET", "other", "held")
		return regexp.MustCompile(`^[0-9.,]*[1-9]`).MatchString(page.text("#committed b"))
	})
	page.await("#latency text", "1 ms")

	// A term that has closed proves nothing about an ID that has yet to be sent.
	victim.Kill()
	page.await("#summary", "^4 of 4 groups led · 3 of 4 nodes up$")
	page.await("#nodes .bad b", "^"+victim.Name+"$")
	page.await("#events li:first-child", `election.*n\d won`)
	page.lookUp(unsent, "open")
	conn.commit(unsent, "SET", "seat", "sold")
	page.lookUp(unsent, "committed")

	_, err := c.Run(bounded(t), "drain", victim.Name)
	must(t, err)
	page.await("#events li", "removed"+victim.Name+" left")

	local.Kill(others[1:]...)
	page.await("#summary", "^0 of 4 groups led")
	page.lookUp(newID(), "unknown")
	host.Kill()
	page.await("#summary", "No news")
}
