package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/tallyhoe/verdict/audit/record"
)

// startProxies starts so many proxies, and directs the load's ordinary connections at them.
func (c *cluster) startProxies(count int) {
	for i := range count {
		p := &node{name: fmt.Sprint("proxy", i+1), number: 200 + i}
		c.launchProxy(p)
		c.proxies = append(c.proxies, p)
		c.ready(p)
	}
	c.record.Proxies = each(c.proxies, (*node).addr)
}

func (c *cluster) launchProxy(p *node) {
	log, err := os.OpenFile(filepath.Join(c.dir, p.name+".txt"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	must(err)
	defer log.Close()
	cmd, exited := exec.Command(c.binary, "proxy", "--addr", strings.Join(*c.addrs.Load(), ","), "--listen", p.addr(), "--admin", p.admin()), make(chan struct{})
	cmd.Args, cmd.Stderr = append(cmd.Args, p.flags...), log
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Gid: p.gid()}, Pdeathsig: syscall.SIGKILL}
	must(cmd.Start())
	p.cmd, p.exited = cmd, exited
	go func() {
		cmd.Wait()
		close(exited)
	}()
}

func (c *cluster) stopProxies() {
	for _, p := range c.proxies {
		c.stopProxy(p)
	}
	c.proxies = nil
}

func (c *cluster) stopProxy(p *node) {
	p.cmd.Process.Signal(syscall.SIGTERM)
	p.cmd.Process.Signal(syscall.SIGCONT) // a plan that ended early may have left it frozen
	<-p.exited
	c.observe("stays-up", p.cmd.ProcessState.Success(), "%s ended with %v", p.name, p.cmd.ProcessState)
}

// proxyFaults kills, stops and freezes a proxy: alone, and while its writes wait in a frozen leader, which wakes
// when their leases have ended. It then cuts the proxy off from that leader, and from all nodes.
func proxyFaults(c *cluster) {
	p := c.proxies[0]
	startAgain := func() {
		c.launchProxy(p)
		c.ready(p)
	}
	for _, strike := range []func(){
		func() { c.mark(record.Down, p); p.cmd.Process.Kill(); <-p.exited; startAgain() },
		func() { c.mark(record.Stopping, p); c.stopProxy(p); c.mark(record.Down, p); startAgain() },
		func() { c.freeze(p); wait(1.8); c.thaw(p) },
	} {
		for frozen := range 2 {
			leaders := c.busiestFirst()[:frozen]
			c.freeze(leaders...)
			wait(0.03)
			strike()
			wait(1.3)
			c.thaw(leaders...)
			wait(float64(frozen))
		}
	}
	for _, count := range []int{1, len(c.members)} {
		kind := record.Detoured
		if count > 1 {
			kind = record.Cut
		}
		hosts := strings.Join(each(c.busiestFirst()[:count], (*node).host), ",")
		c.mark(kind, p)
		block(nil, nil)
		_, err := command("nft", fmt.Sprintf("add rule ip audit out meta skgid %d ip daddr { %s } drop", p.gid(), hosts))
		must(err)
		wait(3)
		c.heal()
		c.ready(p)
		wait(1.5)
	}
}
