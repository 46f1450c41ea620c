package remote

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// pgx sends the server each key of a connection string that it does not know, and a server refuses those that libpq keeps
// to itself. These change nothing that a read relies on: Go keeps connections alive, and rows are always read as UTF-8.
var needlessKeys = []string{
	"keepalives", "keepalives_idle", "keepalives_interval", "keepalives_count", "tcp_user_timeout", "client_encoding", "load_balance_hosts",
	"sslcompression", "sslkeylogfile", "gsslib", "gssdelegation", "gssencmode", "requiressl", "sslcrl", "sslcrldir", "requirepeer",
}

// missingChecks has the keys by which libpq checks a server as pgx cannot, and the values that ask for no check.
var missingChecks = map[string][]string{"gssencmode": {"disable", "prefer"}, "requiressl": {"0"}, "sslcrl": nil, "sslcrldir": nil, "requirepeer": nil}

var tlsVersions = map[string]uint16{"": 0, "tlsv1": tls.VersionTLS10, "tlsv1.1": tls.VersionTLS11, "tlsv1.2": tls.VersionTLS12, "tlsv1.3": tls.VersionTLS13}

// parseAddress reads a connection string as libpq does. The error does not repeat it.
func parseAddress(address string) (*pgconn.Config, error) {
	config, err := pgconn.ParseConfig(address)
	if err == nil && config.RuntimeParams["hostaddr"] != "" {
		// The host is then only a name for the password and the certificate. Without one, pgx has chosen a socket, and no TLS.
		if network, _ := pgconn.NetworkAddress(config.Host, 0); network == "unix" || config.Host == "localhost" && strings.Contains(config.RuntimeParams["hostaddr"], ",") {
			config, err = pgconn.ParseConfig(withHost(address, config.RuntimeParams["hostaddr"]))
		}
	}
	if err != nil {
		return nil, errors.New("postgres must be a connection string such as postgresql://USER:PASSWORD@HOST/DATABASE, and any file that it names must be there")
	}
	take := func(key string) string {
		defer delete(config.RuntimeParams, key)
		return config.RuntimeParams[key]
	}
	for _, key := range needlessKeys {
		harmless, checks := missingChecks[key]
		if value := take(key); checks && value != "" && !slices.Contains(harmless, value) {
			return nil, fmt.Errorf("postgres has %s, a check that this program cannot make: use sslmode=verify-full, or a command that runs psql", key)
		}
	}
	if name := take("fallback_application_name"); name != "" && config.RuntimeParams["application_name"] == "" {
		config.RuntimeParams["application_name"] = name
	}
	least, knownLeast := tlsVersions[strings.ToLower(take("ssl_min_protocol_version"))]
	most, knownMost := tlsVersions[strings.ToLower(take("ssl_max_protocol_version"))]
	if !knownLeast || !knownMost {
		return nil, errors.New("in postgres, a version of TLS must be one such as TLSv1.2")
	}
	var hosts []string
	for _, way := range append([]*pgconn.FallbackConfig{{Host: config.Host, TLSConfig: config.TLSConfig}}, config.Fallbacks...) {
		if hosts = append(hosts, way.Host); way.TLSConfig != nil {
			way.TLSConfig.MinVersion, way.TLSConfig.MaxVersion = least, most
		}
	}
	if list := take("hostaddr"); list != "" {
		err = dialOnly(config, slices.Compact(hosts), strings.Split(list, ","))
	}
	return config, err
}

func withHost(address, host string) string {
	switch {
	case !strings.HasPrefix(address, "postgres://") && !strings.HasPrefix(address, "postgresql://"):
		return address + " host=" + host
	case strings.Contains(address, "?"):
		return address + "&host=" + host
	}
	return address + "?host=" + host
}

// dialOnly has each host reached at its own address, with no look-up.
func dialOnly(config *pgconn.Config, hosts, addresses []string) error {
	if len(addresses) != len(hosts) || slices.ContainsFunc(addresses, func(a string) bool { _, err := netip.ParseAddr(a); return err != nil }) {
		return errors.New("in postgres, hostaddr must have one IP address for each host")
	}
	config.LookupFunc = func(_ context.Context, host string) ([]string, error) {
		return []string{addresses[slices.Index(hosts, host)]}, nil
	}
	return nil
}
