package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
)

// startProxies starts so many proxies, and directs the load's ordinary connections at them.
func (c *cluster) startProxies(count int) {
	for i := range count {
		p := &node{name: fmt.Sprint("proxy", i+1), number: 200 + i, exited: make(chan struct{})}
		log, err := os.Create(filepath.Join(c.dir, p.name+".txt"))
		must(err)
		p.cmd = exec.Command(c.binary, "proxy", "--addr", strings.Join(*c.addrs.Load(), ","), "--listen", p.addr(), "--admin", p.admin())
		p.cmd.Stderr, p.cmd.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		must(p.cmd.Start())
		log.Close()
		go func() {
			p.cmd.Wait()
			close(p.exited)
		}()
		c.proxies = append(c.proxies, p)
		c.await(p, "/readyz")
	}
	c.record.Proxies = each(c.proxies, (*node).addr)
}

func (c *cluster) stopProxies() {
	for _, p := range c.proxies {
		p.cmd.Process.Signal(syscall.SIGTERM)
		<-p.exited
		c.observe("stays-up", p.cmd.ProcessState.Success(), "%s ended with %v", p.name, p.cmd.ProcessState)
	}
	c.proxies = nil
}
