// Package access holds a process's certificate and users, and keeps them current.
package access

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallyhoe/verdict/internal/model/room"
	"github.com/tallyhoe/verdict/internal/network/auth"
	"github.com/tallyhoe/verdict/internal/network/certs"
	"github.com/tallyhoe/verdict/internal/sys/reload"
	"github.com/tallyhoe/verdict/internal/sys/textfile"
)

// Files names what is loaded. Without Cert there is no TLS, and without Users no authentication.
type Files struct {
	CA, Cert, Key, Users string

	Proxy     bool   // so Cert must not be a node's
	ClusterCA string // the authorities that a proxy's nodes have, if any
}

// Keys are the contents of the [Files].
type Keys struct {
	Certs *certs.Node // nil without TLS
	Users *auth.Users // nil without authentication

	// GuestMemory is what connections that have not logged in may hold, on all ports. It is zero if nobody need log in.
	GuestMemory int64

	log     *slog.Logger
	sources []*reload.Source
}

// renewalNotice is how long before its end a certificate is loaded with a warning.
const renewalNotice = 30 * 24 * time.Hour

// Open loads the files. The certificate must be good for each of hosts.
func Open(f Files, log *slog.Logger, hosts ...string) (*Keys, error) {
	k := &Keys{log: log}
	if f.Users != "" {
		k.Users = &auth.Users{Log: log}
		if err := k.add("users", func(read textfile.Reader) error { return k.Users.Load(read, f.Users) }, f.Users); err != nil {
			return nil, fmt.Errorf("--users: %w", err)
		}
	}
	if f.Cert != "" {
		k.Certs = new(certs.Node)
		if err := k.add("tls", func(read textfile.Reader) error { return k.loadCerts(read, f, hosts) }, f.CA, f.Cert, f.Key); err != nil {
			return nil, err
		}
	}
	return k, nil
}

// LimitGuests sets GuestMemory, for a process with the given memory.
func (k *Keys) LimitGuests(plan room.Plan) {
	if k.Users != nil || k.Certs != nil {
		k.GuestMemory = plan.Guests()
	}
}

func (k *Keys) add(name string, load func(textfile.Reader) error, paths ...string) error {
	s := &reload.Source{Name: name, Paths: paths, Load: load}
	k.sources = append(k.sources, s)
	return s.Try()
}

func (k *Keys) loadCerts(read textfile.Reader, f Files, hosts []string) error {
	var err error
	if f.Proxy {
		err = k.Certs.LoadForProxy(read, f.CA, f.Cert, f.Key, f.ClusterCA)
	} else {
		err = k.Certs.Load(read, f.CA, f.Cert, f.Key, hosts...)
	}
	if err != nil {
		return err
	}
	if time.Until(k.Certs.Expires()) < renewalNotice {
		k.log.Warn("the certificate expires soon; make another with 'verdict certs'", "expires", k.Certs.Expires())
	}
	if time.Now().Before(k.Certs.Begins()) {
		k.log.Warn("the certificate is dated after now; check the clocks of this machine and of the one that made it", "begins", k.Certs.Begins())
	}
	return nil
}

// Watch loads the files again when they change or the process gets SIGHUP, until ctx ends.
// It then calls changed, which must end the connections that are no longer allowed.
func (k *Keys) Watch(ctx context.Context, changed func()) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP) // never stopped, or the signal would end a graceful stop
	reload.Watch(ctx, k.log, signals, k.sources, changed)
}

// Usable returns an error if nobody can connect, because the certificate has expired.
func (k *Keys) Usable() error {
	if k.Certs != nil && time.Now().After(k.Certs.Expires()) {
		return fmt.Errorf("the certificate expired at %s; replace its files", k.Certs.Expires().Format(time.RFC3339))
	}
	return nil
}

var (
	expiry  = prometheus.NewDesc("verdict_certificate_expiry_seconds", "Time until the certificate in use, or its authority, expires; infinite without TLS.", nil, nil)
	refused = prometheus.NewDesc("verdict_reload_refused", "Whether the certificates on disk were refused, or the users file or a line of it.", nil, nil)
	logins  = prometheus.NewDesc("verdict_failed_logins_total", "Wrong names or secrets, on the client and HTTP ports.", nil, nil)
	denials = prometheus.NewDesc("verdict_denied_requests_total", "Commands and pages that were above their user's role.", nil, nil)
)

// Describe implements [prometheus.Collector].
func (k *Keys) Describe(ch chan<- *prometheus.Desc) { prometheus.DescribeByCollect(k, ch) }

// Collect implements [prometheus.Collector].
func (k *Keys) Collect(ch chan<- prometheus.Metric) {
	left, bad := math.Inf(1), 0.0
	if k.Certs != nil {
		left = time.Until(k.Certs.Expires()).Seconds()
	}
	if slices.ContainsFunc(k.sources, (*reload.Source).Refused) {
		bad = 1
	}
	ch <- prometheus.MustNewConstMetric(expiry, prometheus.GaugeValue, left)
	ch <- prometheus.MustNewConstMetric(refused, prometheus.GaugeValue, bad)
	users := cmp.Or(k.Users, new(auth.Users))
	ch <- prometheus.MustNewConstMetric(logins, prometheus.CounterValue, float64(users.FailedLogins.Total()))
	ch <- prometheus.MustNewConstMetric(denials, prometheus.CounterValue, float64(users.Denials.Total()))
}
