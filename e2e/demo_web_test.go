package e2e

import (
	"bufio"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
)

// soldPixels counts the canvas's pixels that have the colour of a sold seat.
const soldPixels = `(() => {
	const canvas = document.querySelector("canvas"), {data} = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
	return new Uint32Array(data.buffer).filter((abgr) => abgr === 0xffb5d643).length;
})()`

func TestTheWebDemo(t *testing.T) {
	heavy(t)
	t.Parallel()
	needProgram(t, "chromium", "chromium")
	cmd, temp := exec.CommandContext(bounded(t), binary(t), "demo", "--web"), t.TempDir()
	cmd.Env, cmd.Stderr = append(cmd.Environ(), "TMPDIR="+temp), t.Output()
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) }
	out, err := cmd.StdoutPipe()
	must(t, err)
	must(t, cmd.Start())
	t.Cleanup(func() { cmd.Wait() })
	var url string
	for lines := bufio.NewScanner(out); url == "" && lines.Scan(); {
		_, url, _ = strings.Cut(lines.Text(), "is open at ")
	}

	page := openTab(t, url)
	drawn := func() int {
		n, err := chromedp.Run(page.ctx, chromedp.Evaluate[int](soldPixels))
		must(t, err)
		return n
	}
	page.await("#sold", `\d\d\d`)
	page.await("#nodes li", `^(n\dleads \d+ ?){5}$`)

	// Another site's form cannot press the button.
	post, err := http.NewRequest(http.MethodPost, url+"kill", nil)
	must(t, err)
	post.Header = http.Header{"Sec-Fetch-Site": {"cross-site"}, "Sec-Fetch-Dest": {"document"}}
	reply, err := http.DefaultClient.Do(post)
	must(t, err)
	reply.Body.Close()
	same(t, reply.StatusCode, http.StatusForbidden)

	must(t, chromedp.Do(page.ctx, chromedp.Click("#kill")))
	page.await("#story", `^n\d led \d+ groups when it was killed. [1-9]\d* of \d+ writes`)
	page.await("#answers", "committed: ")
	page.await("#nodes .down", "^"+page.text("#story")[:2]+"down$")
	before := drawn()
	eventually(t, "more seats are drawn as sold", func() bool { return drawn() > before })
	page.await("#kill:enabled", "Kill the leader")
	page.await("#nodes .down", "^$")

	must(t, cmd.Process.Signal(os.Interrupt))
	must(t, cmd.Wait())
	page.await("#note", "does not answer")
	left, err := os.ReadDir(temp)
	must(t, err)
	same(t, len(left), 0)
}
