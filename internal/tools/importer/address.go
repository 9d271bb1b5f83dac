package importer

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/redis/rueidis"

	"github.com/tallow-arcade/picket/internal/net/dial"
)

var (
	schemes    = []string{"redis", "rediss", "valkey", "valkeys", "unix"}
	urlOptions = []string{"db", "dial_timeout", "write_timeout", "addr", "skip_verify", "protocol", "client_cache", "max_retries", "client_name", "master_set"}
	oneHost    = regexp.MustCompile(`^([\w.-]*|\[[^\]]+\])(:\d+)?$`)
)

const escape = "in a user or password, write % as %25, / as %2F, ? as %3F, # as %23, a space as %20, and other signs likewise; or use --from-password"

// ParseAddress reads HOST:PORT or a URL. Its errors quote none of that, since any part may be a password in the wrong place.
func ParseAddress(address string) (none rueidis.ClientOption, _ error) {
	if !strings.Contains(address, "://") {
		address = "redis://" + address
	}
	u, err := url.Parse(address)
	switch {
	case err != nil:
		return none, errors.New("is neither a file, nor HOST:PORT, nor a redis:// or rediss:// URL; " + escape)
	case !slices.Contains(schemes, u.Scheme):
		return none, errors.New("must start with redis://, or rediss:// for TLS")
	case strings.Contains(address, "#") || u.Scheme != "unix" && strings.Contains(u.Path+u.RawQuery, "@"):
		return none, errors.New("has a /, ? or # where a URL cannot; " + escape)
	case !oneHost.MatchString(u.Host) || u.Host == "" && u.Scheme != "unix":
		return none, errors.New("must name one host: any node of a cluster will do, and an IPv6 address goes in [brackets]")
	}
	if _, err := strconv.ParseUint(u.Port(), 10, 16); err != nil && u.Port() != "" {
		return none, errors.New("has a port above 65535")
	}
	for name := range u.Query() {
		if !slices.Contains(urlOptions, name) {
			return none, errors.New("has an unknown option after its ?; for TLS use rediss://, and for a password USER:PASSWORD@HOST")
		}
	}
	source, err := rueidis.ParseURL(address)
	if err != nil || source.SelectDB < 0 {
		return none, errors.New("must end with the port or a database's number, such as /0; or else an option after its ? has a bad value")
	}
	if source.TLSConfig != nil {
		source.TLSConfig.ServerName = "" // Each master has a name of its own.
	}
	if source.DialCtxFn == nil { // A unix:// URL has its own.
		source.DialCtxFn = dial.Server
	}
	return source, nil
}

// WithEscapeHint explains a refused password that has a % in its URL, where it may have been taken for an escape.
func WithEscapeHint(address string, err error) error {
	login := address[:max(strings.LastIndexByte(address, '@'), 0)]
	if err == nil || !strings.Contains(login, "%") || !strings.Contains(err.Error(), "reaching the source: WRONGPASS") {
		return err
	}
	return fmt.Errorf("%w. A %% in --from starts an escape: %s", err, escape)
}

// reaching returns the options for a server that the first one has named. A cluster mostly gives IP addresses, and certificates
// have names. So the certificate may be for that address, for the name that was announced with it, or for the first server's host.
func reaching(options rueidis.ClientOption, addr, announced string) rueidis.ClientOption {
	host, _, _ := net.SplitHostPort(addr)
	first, _, _ := net.SplitHostPort(options.InitAddress[0])
	if options.TLSConfig == nil || options.TLSConfig.InsecureSkipVerify {
		return options
	}
	config := options.TLSConfig.Clone()
	config.InsecureSkipVerify = true // VerifyConnection takes the place of the usual check, which knows only one name.
	config.VerifyConnection = func(state tls.ConnectionState) (err error) {
		check := x509.VerifyOptions{Roots: config.RootCAs, Intermediates: x509.NewCertPool()}
		for _, certificate := range state.PeerCertificates[1:] {
			check.Intermediates.AddCert(certificate)
		}
		err = errors.New("the server has no name to check its certificate by")
		for _, name := range []string{first, announced, host} {
			if name != "" && err != nil {
				check.DNSName = name
				_, err = state.PeerCertificates[0].Verify(check)
			}
		}
		return err
	}
	options.TLSConfig = config
	return options
}
