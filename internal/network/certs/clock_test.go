package certs

import (
	"crypto/tls"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// The clock in a synctest bubble starts in the year 2000, so it is far behind the real one.

// startAndConnect loads n1 and n2 from dir, and has one dial the other.
func startAndConnect(dir string) error {
	n1, err1 := load(dir, "n1")
	n2, err2 := load(dir, "n2")
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	a, b := net.Pipe()
	defer a.Close()
	dialler := n1.Peer().Clone()
	dialler.ServerName = "localhost"
	a.SetDeadline(time.Now().Add(time.Second)) // a pipe has no buffer, so an alert can block
	b.SetDeadline(time.Now().Add(time.Second))
	accepted := make(chan error)
	go func() { accepted <- tls.Server(b, n2.Peer()).Handshake() }()
	return errors.Join(tls.Client(a, dialler).Handshake(), <-accepted)
}

func TestANodeWhoseClockIsBehindStartsAndConnects(t *testing.T) {
	dir := t.TempDir()
	must(t, errors.Join(Issue(dir, "n1", nil, Year), Issue(dir, "n2", nil, Year)))
	synctest.Test(t, func(t *testing.T) { must(t, startAndConnect(dir)) })
}

// n2's certificate is made a month after n1's. Both clocks are then set back by decades.
func TestANodeWhoseClockIsBehindAcceptsANewerCertificate(t *testing.T) {
	dir := t.TempDir()
	var err error
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(20 * Year)
		must(t, Issue(dir, "n1", nil, Year))
		time.Sleep(Year / 12)
		must(t, Issue(dir, "n2", nil, Year))
	})
	synctest.Test(t, func(*testing.T) { err = startAndConnect(dir) })
	must(t, err)
}

// This is also what keeps a node from starting whose clock is years ahead.
func TestAnExpiredCertificateIsRefused(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) { must(t, Issue(dir, "n1", nil, Year)) })
	if _, err := load(dir, "n1"); err == nil {
		t.Error("it was loaded")
	}
}
