package server

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"regexp"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/names"
)

// Config holds the settings of `verdict serve`, whose help describes them.
type Config struct {
	Name, Zone string
	Data       string
	Marks      string // the place for the sync mark; empty for none

	Addr, Peer, Admin            string
	AdvertiseAddr, AdvertisePeer string
	Join                         []string
	Cluster                      string // the only one that the node joins on an empty folder

	// Settings holds the flags that were given for the cluster's settings. They
	// count only towards a founding.
	Settings cluster.Choices

	MinElectionTimeout time.Duration // 0 for none
	VouchAfter         time.Duration // 0 for never
	SlowScripts        bool          // for tests
	FeedSize           int64         // 0 for the default
	MemoryLimit        int64         // 0 for the default, or NoMemoryLimit
	ProcessMemory      int64         // 0 for all that the process can get

	TLSCA, TLSCert, TLSKey, Users string // files
	Insecure                      bool

	Version  string
	Logger   *slog.Logger
	Capacity func() int64 // the memory that the process can get now; nil for the system's
	Lookup   names.Lookup // for the names of peers; nil for the system's
}

var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

const nameRule = "use 1 to 63 letters, digits, dots, dashes and underscores, starting with a letter or digit"

func (c Config) check() error {
	switch {
	case !validName.MatchString(c.Name):
		return fmt.Errorf("--name %q: %s", c.Name, nameRule)
	case c.Zone != "" && !validName.MatchString(c.Zone):
		return fmt.Errorf("--zone %q: %s", c.Zone, nameRule)
	case c.Cluster != "" && !validName.MatchString(c.Cluster):
		return fmt.Errorf("--cluster %q: give the name that 'verdict status' prints", c.Cluster)
	case c.VouchAfter < 0:
		return fmt.Errorf("--vouch-after %v: give a time such as 30s, or 0 for never", c.VouchAfter)
	case c.Data == "":
		return errors.New("--data must name a folder")
	}
	if err := c.checkMemory(); err != nil {
		return err
	}
	if err := c.Settings.Check(); err != nil {
		return fmt.Errorf("--%w", err)
	}
	if c.MinElectionTimeout != 0 {
		if err := (cluster.Choices{"election-timeout": c.MinElectionTimeout}).Check(); err != nil {
			return fmt.Errorf("--min-%w", err)
		}
	}
	err := cmp.Or(
		checkAddr("--addr", c.Addr), checkAddr("--peer", c.Peer), checkAddr("--admin", c.Admin),
		checkDialable("--advertise-addr", cmp.Or(c.AdvertiseAddr, c.Addr)),
		checkDialable("--advertise-peer", cmp.Or(c.AdvertisePeer, c.Peer)),
	)
	for _, addr := range c.Join {
		err = cmp.Or(err, checkDialable("--join", addr))
	}
	return err
}

func checkAddr(flag, addr string) error {
	_, port, err := net.SplitHostPort(addr)
	if n, _ := net.LookupPort("tcp", port); err != nil || n == 0 {
		return fmt.Errorf("%s %q: give HOST:PORT, such as 127.0.0.1:7400", flag, addr)
	}
	return nil
}

func checkDialable(flag, addr string) error {
	if err := checkAddr(flag, addr); err != nil {
		return err
	}
	if host, _, _ := net.SplitHostPort(addr); host == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("others cannot connect to %s; give %s a host's name or address", addr, flag)
	}
	return nil
}
