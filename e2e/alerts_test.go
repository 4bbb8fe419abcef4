package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestAlertsFireWhenTheyShould(t *testing.T) {
	t.Parallel()
	needProgram(t, "promtool", "prometheus")
	if out, err := exec.Command("promtool", "test", "rules", "../deploy/alerts_test.yml").CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}

func textOfFile(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	must(t, err)
	return string(text)
}

func TestEachAlertHasATestAndARunbook(t *testing.T) {
	t.Parallel()
	tests, manual := textOfFile(t, "../deploy/alerts_test.yml"), textOfFile(t, "../docs/monitoring.md")
	rules := strings.Split(textOfFile(t, "../deploy/alerts.yml"), "- alert: ")[1:]
	same(t, len(rules), strings.Count(manual, "\n### Verdict"))
	for _, rule := range rules {
		name, _, _ := strings.Cut(rule, "\n")
		if !strings.Contains(tests, `alertname="`+name+`"`) {
			t.Errorf("%s has no test", name)
		}
		if !strings.Contains(rule, "runbook: docs/monitoring.md#"+strings.ToLower(name)+"\n") || !strings.Contains(manual, "\n### "+name+"\n") {
			t.Errorf("%s has no runbook, or does not name it", name)
		}
	}
}

// dashboardQueries returns the PromQL of the panels and the variables, as Grafana would send it.
func dashboardQueries(t *testing.T) (queries []string) {
	var dashboard struct {
		Templating struct {
			List []struct{ Type, Query string }
		}
		Panels []struct{ Targets []struct{ Expr string } }
	}
	variables := strings.NewReplacer("$__rate_interval", "1m", "$job", "verdict", "$instance", ".*")
	must(t, json.Unmarshal([]byte(variables.Replace(textOfFile(t, "../deploy/dashboard.json"))), &dashboard))
	for _, v := range dashboard.Templating.List {
		if v.Type == "query" {
			queries = append(queries, regexp.MustCompile(`^label_values\((.*), \w+\)$`).ReplaceAllString(v.Query, "$1"))
		}
	}
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, target.Expr)
		}
	}
	same(t, len(queries) > len(dashboard.Panels), true)
	return queries
}

func TestTheDashboardsQueriesParse(t *testing.T) {
	t.Parallel()
	needProgram(t, "promtool", "prometheus")
	rules := "groups:\n- name: dashboard\n  rules:\n"
	for i, query := range dashboardQueries(t) {
		rules += fmt.Sprintf("  - {record: query%d, expr: %q}\n", i, query)
	}
	path := filepath.Join(t.TempDir(), "rules.yml")
	must(t, os.WriteFile(path, []byte(rules), 0o600))
	if out, err := exec.Command("promtool", "check", "rules", path).CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}

func TestTheDashboardNamesMetricsAndLabelsThatExist(t *testing.T) {
	t.Parallel()
	untimed(t)
	c := startCluster(t, withoutElections)
	leader, _ := roles(t, c, "seat")
	exported := scrape(t, leader) + startSidecar(t, c).page("/metrics")
	for _, query := range dashboardQueries(t) {
		var labels []string
		for _, by := range regexp.MustCompile(`by \((.*?)\)|(\w+)=`).FindAllStringSubmatch(query, -1) {
			labels = append(labels, strings.Split(by[1]+by[2], ", ")...)
		}
		names := regexp.MustCompile(`(\w+)\{`).FindAllStringSubmatch(query, -1)
		if len(names) != 1 {
			t.Fatalf("want one metric, with a selector for the job: %s", query)
		} else if names[0][1] == "up" { // Prometheus adds that, and the labels job and instance
			continue
		}
		series := regexp.MustCompile(`(?m)^` + names[0][1] + `[ {].*`).FindString(exported)
		for _, label := range labels {
			if series == "" || label != "job" && label != "instance" && !strings.Contains(series, label+`="`) {
				t.Errorf("no such metric, or it lacks the label %s: %s", label, query)
			}
		}
	}
}
