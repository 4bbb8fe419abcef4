package names

import (
	"context"
	"net"
	"net/netip"
	"strings"
)

// An address is host:port, or a record, taken apart.
type address struct {
	name, port string     // the name may be an IP address's text; both are empty if the address is malformed
	ip         netip.Addr // if the address gives it
}

func parse(addr string) (a address) {
	host, port, _ := net.SplitHostPort(addr) // a dial will say what is wrong
	name, literal, isRecord := strings.Cut(host, "@")
	if !isRecord {
		literal = host
	}
	ip, err := netip.ParseAddr(literal)
	if err != nil {
		name = host
	}
	return address{name, port, ip}
}

func (a address) needsLookup() bool { return a.name != "" && !a.ip.IsValid() }

func (a address) records(ips []netip.Addr) (records []string) {
	for _, ip := range ips {
		records = append(records, net.JoinHostPort(a.name+"@"+ip.String(), a.port))
	}
	return records
}

// Host returns the host that a certificate for addr must name.
func Host(addr string) string { return parse(addr).name }

// Target returns a record as ip:port, and any other address unchanged.
func Target(record string) string {
	if a := parse(record); a.ip.IsValid() {
		return net.JoinHostPort(a.ip.String(), a.port)
	}
	return record
}

// Records returns addr's records, or addr itself if it needs no look-up. It waits
// only if the name has never been answered. Its error is a [*net.DNSError].
func (r *Resolver) Records(ctx context.Context, addr string) ([]string, error) {
	a := parse(addr)
	if !a.needsLookup() {
		return []string{addr}, nil
	}
	e, err := r.answered(ctx, a.name)
	return a.records(e.ips), err
}

// Expand replaces each of addrs that is known to have several records by those. It never waits.
func (r *Resolver) Expand(addrs []string) (all []string) {
	for _, addr := range addrs {
		var records []string
		if a := parse(addr); a.needsLookup() {
			records = a.records(r.use(a.name).ips)
		}
		if len(records) < 2 {
			records = []string{addr}
		}
		all = append(all, records...)
	}
	return all
}
