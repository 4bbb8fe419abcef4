package accept

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/network/auth"
	"github.com/tallyhoe/verdict/internal/network/certs"
)

// A Fleet is the machines' hosts. Records call them s0, s1…, g0, g1… and operator.
type Fleet struct {
	Servers    []string
	Zones      []string // dealt to the servers in turn
	Generators []string
	Operator   string // founds the clusters, gives orders and is the common clock; it may also be a generator
	Port       int    // the first of those that are used
}

// Each run has ports of its own, so that a new node cannot join the previous cluster.
const (
	clientPort = iota
	peerPort
	adminPort
	probePort
	portsPerRun
)

const operatorName = "operator"

func serverName(i int) string    { return "s" + strconv.Itoa(i) }
func generatorName(i int) string { return "g" + strconv.Itoa(i) }

// Check returns what is wrong with f, if anything.
func (f *Fleet) Check() error {
	all := slices.Sorted(slices.Values(slices.Concat(f.Servers, f.Generators)))
	switch {
	case len(f.Servers) < 3 || len(f.Generators) == 0:
		return errors.New("give at least three --servers, and some --generators")
	case len(slices.Compact(all)) < len(all) || slices.Contains(f.Servers, f.Operator):
		return errors.New("a host is given twice; only the operator may also be a generator")
	case f.Port <= 0 || f.Port > 60_000:
		return errors.New("--port must be between 1 and 60000")
	}
	return nil
}

func (f *Fleet) zone(server int) string {
	if len(f.Zones) == 0 {
		return ""
	}
	return f.Zones[server%len(f.Zones)]
}

func (f *Fleet) port(r *Run, which int) int { return f.Port + portsPerRun*r.Number + which }

func (f *Fleet) addr(r *Run, server, which int) string {
	return net.JoinHostPort(f.Servers[server], strconv.Itoa(f.port(r, which)))
}

// following returns at most n servers, from the given one on.
func (f *Fleet) following(first, n int) (servers []int) {
	for i := range min(n, len(f.Servers)) {
		servers = append(servers, (first+i)%len(f.Servers))
	}
	return servers
}

func (f *Fleet) addrs(r *Run, servers []int, which int) (addrs []string) {
	for _, server := range servers {
		addrs = append(addrs, f.addr(r, server, which))
	}
	return addrs
}

// seedAddrs returns the addresses that a client or a node is told of, from the given server's on.
func (f *Fleet) seedAddrs(r *Run, first, which int) []string {
	return f.addrs(r, f.following(first, seeds), which)
}

const seeds = 5

func commas(words []string) string { return strings.Join(words, ",") }

func (f *Fleet) clockAddr() string { return net.JoinHostPort(f.Operator, strconv.Itoa(f.Port)) }

// listenAddr is on all interfaces, unless host is a loopback address: several such hosts share a machine.
func listenAddr(host string, port int) string {
	if !net.ParseIP(host).IsLoopback() {
		host = "0.0.0.0"
	}
	return net.JoinHostPort(host, strconv.Itoa(port))
}

// access is what secures a run. Without TLS it has only serve's flag.
type access struct {
	serveFlags, clientFlags []string
	options                 client.Options
	listener                *tls.Config
}

func loadAccess(dir string, secure bool) (a access, err error) {
	if !secure {
		return access{serveFlags: []string{"--insecure"}}, nil
	}
	ca, _ := certs.Paths(dir, certs.Authority)
	cert, key := certs.Paths(dir, "node")
	secret := filepath.Join(dir, "admin.secret")
	pair, noPair := tls.LoadX509KeyPair(cert, key)
	trust, noTrust := certs.Trust(ca)
	password, noSecret := auth.ReadSecret(secret)
	if err := errors.Join(noPair, noTrust, noSecret); err != nil {
		return a, fmt.Errorf("a run with TLS needs --secrets, made as 'verdict accept --help' says: %w", err)
	}
	return access{
		serveFlags:  []string{"--tls-ca", ca, "--tls-cert", cert, "--tls-key", key, "--users", filepath.Join(dir, "users")},
		clientFlags: []string{"--tls-ca", ca, "--user", "admin", "--secret-file", secret},
		options:     client.Options{TLS: trust, Username: "admin", Password: password},
		listener:    &tls.Config{Certificates: []tls.Certificate{pair}, MinVersion: tls.VersionTLS13},
	}, nil
}
