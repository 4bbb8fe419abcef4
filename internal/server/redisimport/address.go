package redisimport

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"os"
	"strings"
	"syscall"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhoe/verdict/internal/sys/textfile"
)

// An Address says where a running Redis is, and how to get in. Errors name its fields by the flags of the import command.
type Address struct {
	URL                       string
	DB                        int    // or AnyDB, if the URL is to say
	PasswordFile              string // or else the password is $REDISCLI_AUTH
	CAFile, CertFile, KeyFile string
}

// options also returns the database that a names, or AnyDB.
func (a Address) options() (options *redis.Options, db int, err error) {
	options, err = redis.ParseURL(a.URL)
	if err != nil || options.DB < 0 {
		return nil, 0, errors.New("give the source as redis://[USER@]HOST:PORT[/DB], or rediss:// for TLS, or a file with --rdb") // err could show a password
	}
	db = a.DB
	if u, _ := url.Parse(a.URL); u.Query().Has("db") || u.Scheme != "unix" && strings.Trim(u.Path, "/") != "" {
		if db != AnyDB && db != options.DB {
			return nil, 0, fmt.Errorf("the URL names database %d, and --db names %d; give only one", options.DB, db)
		}
		db = options.DB
	}
	options.DB = max(db, 0)
	options.Password = cmp.Or(options.Password, os.Getenv("REDISCLI_AUTH"))
	if a.PasswordFile != "" {
		if options.Password, err = readPassword(a.PasswordFile); err != nil {
			return nil, 0, fmt.Errorf("--redis-password-file: %w", err)
		}
	}
	return options, db, a.addTLS(options.TLSConfig)
}

func readPassword(file string) (string, error) {
	text, err := textfile.Read(file)
	password := strings.TrimSpace(string(text))
	if err == nil && (password == "" || strings.ContainsAny(password, "\r\n")) {
		err = fmt.Errorf("%s must have the password alone, on one line", file)
	}
	return password, err
}

func (a Address) addTLS(config *tls.Config) error {
	if config == nil && a.CAFile+a.CertFile+a.KeyFile != "" {
		return errors.New("the --redis-tls flags need a URL that begins with rediss://")
	}
	if a.CAFile != "" {
		text, err := textfile.Read(a.CAFile)
		if err != nil {
			return fmt.Errorf("--redis-tls-ca: %w", err)
		}
		config.RootCAs = x509.NewCertPool()
		if !config.RootCAs.AppendCertsFromPEM(text) {
			return fmt.Errorf("--redis-tls-ca: %s holds no certificate in PEM form; give Redis's tls-ca-cert-file", a.CAFile)
		}
	}
	if a.CertFile+a.KeyFile == "" {
		return nil
	}
	cert, err1 := textfile.Read(cmp.Or(a.CertFile, a.KeyFile)) // one file may have both
	key, err2 := textfile.Read(cmp.Or(a.KeyFile, a.CertFile))
	pair, err3 := tls.X509KeyPair(cert, key)
	if err := cmp.Or(err1, err2, err3); err != nil {
		return fmt.Errorf("--redis-tls-cert and --redis-tls-key: %w", err)
	}
	// Go would withhold a certificate of an authority that Redis does not name, and Redis would then say that it got none.
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &pair, nil }
	return nil
}

// adviceOn returns what to append to the error of a first command. Redis hangs up on
// a client with the wrong TLS settings, and its alert may or may not arrive before that.
func adviceOn(err error, config *tls.Config) string {
	_, unknownAuthority := errors.AsType[x509.UnknownAuthorityError](err)
	_, otherName := errors.AsType[x509.HostnameError](err)
	_, notTLS := errors.AsType[tls.RecordHeaderError](err)
	op, _ := errors.AsType[*net.OpError](err)
	timeout, _ := errors.AsType[net.Error](err)
	silent := timeout != nil && timeout.Timeout() && (op == nil || op.Op != "dial")
	hungUp := errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) || op != nil && op.Op == "remote error"
	switch {
	case redis.HasErrorPrefix(err, "NOAUTH"):
		return "; give its password with --redis-password-file"
	case redis.HasErrorPrefix(err, "WRONGPASS"):
		return "; check the user and the password. One with spaces at its ends must be in $REDISCLI_AUTH"
	case unknownAuthority:
		return "; give its authority with --redis-tls-ca"
	case otherName:
		return "; give the URL a host that its certificate names"
	case config == nil && hungUp:
		return "; if it expects TLS, begin the URL with rediss://"
	case config != nil && (notTLS || silent):
		return "; if it has no TLS on this port, begin the URL with redis://"
	case hungUp && config.GetClientCertificate == nil:
		return "; if it demands a client's certificate, give --redis-tls-cert and --redis-tls-key"
	case hungUp:
		return "; check that its tls-ca-cert-file has the authority of --redis-tls-cert"
	}
	return ""
}
