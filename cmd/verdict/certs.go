package main

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/internal/network/certs"
)

func init() {
	cmd := &cobra.Command{
		Use:   "certs NAME=HOST[,HOST...]...",
		Short: "Make the certificates of a cluster's nodes",
		Long: `Make a certificate for each node, good for the given hosts and for loopback.
A host may be a wildcard, as in *.sale.shop.svc.

The first run also makes the authority; later runs use it for new nodes. A node needs
ca.crt and its own two files, and a client only ca.crt. Whoever holds the authority's key
can add a node, so it is written beside the folder. Keep it off the cluster's machines.`,
		Example: "  verdict certs n1=10.0.0.1 n2=10.0.0.2 n3=10.0.0.3,n3.example.com",
		Args:    cobra.MinimumNArgs(1),
	}
	dir := cmd.Flags().String("dir", "certs", "`folder` for the files")
	caKey := cmd.Flags().String("ca-key", "", "`file` with the authority's key (default DIR-ca.key, or DIR/ca.key if that is there)")
	life := cmd.Flags().Duration("valid-for", 2*certs.Year, "how long a node's certificate lasts; the authority lasts ten years")

	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if *life <= 0 {
			return fmt.Errorf("--valid-for must be positive, not %v", *life)
		}
		for _, arg := range args {
			if _, _, err := parseNodeHosts(arg); err != nil {
				return err
			}
		}
		if *caKey == "" {
			if *caKey, err = certs.AuthorityKey(*dir); err != nil {
				return err
			}
		}
		ca, _ := certs.Paths(*dir, certs.Authority)
		_, absent := os.Stat(ca)
		for _, arg := range args {
			name, hosts, _ := parseNodeHosts(arg)
			if err := certs.IssueBy(*caKey, *dir, name, hosts, *life); err != nil {
				if failed, ok := errors.AsType[*fs.PathError](err); ok && strings.HasPrefix(failed.Path, *caKey) {
					return fmt.Errorf("%w; give the place of the authority's key with --ca-key", err)
				}
				return err
			}
			if absent != nil {
				fmt.Fprintf(cmd.ErrOrStderr(), "The new authority's key is %s. Keep it, but not on the cluster's machines.\n", *caKey)
				absent = nil
			}
			cert, key := certs.Paths(*dir, name)
			fmt.Fprintf(cmd.OutOrStdout(), "%s: --tls-ca %s --tls-cert %s --tls-key %s\n", name, ca, cert, key)
		}
		return nil
	}
	root.AddCommand(cmd)
}

var plainName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

func parseNodeHosts(arg string) (name string, hosts []string, err error) {
	name, list, _ := strings.Cut(arg, "=")
	valid := plainName.MatchString(name) && name != certs.Authority
	hosts = strings.Split(list, ",")
	for _, host := range hosts {
		valid = valid && (plainName.MatchString(strings.TrimPrefix(host, "*.")) || net.ParseIP(host) != nil)
	}
	if !valid {
		err = fmt.Errorf("%q: give a node's name (not %q) and its hosts without ports, such as n1=10.0.0.1", arg, certs.Authority)
	}
	return name, hosts, err
}
