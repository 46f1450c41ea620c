package remote

import (
	"crypto/tls"
	"fmt"
	"strings"
	"testing"
)

func TestAQueryLosesOnlyTheSemicolonsAndCommentsAtItsEnd(t *testing.T) {
	for _, query := range []string{
		"SELECT 1", "SELECT ';-- a'", `SELECT 1 AS "a;--"`, `SELECT E'\';-- a'`, `SELECT '\'`, "SELECT $x$;$$-- a$x$", "SELECT a$b$ FROM t",
		"SELECT 1 -- a; b\nWHERE true", "SELECT 1 /* a /* ; */ it's */ WHERE x = '--'", "SELECT 1; SELECT 2",
	} {
		for _, ending := range []string{"", ";", " ; ;\n", "; -- it's all", " -- a;\n; /* b /* c */ ' */\r\n--"} {
			if got := withoutEnding(query + ending); got != query {
				t.Errorf("%q became %q", query+ending, got)
			}
		}
	}
}

func FuzzWithoutEnding(f *testing.F) {
	f.Add("SELECT $a$ $a$, e'\\'' /* /* */ */; -- a")
	f.Fuzz(func(t *testing.T, query string) {
		if got := withoutEnding(query); !strings.HasPrefix(query, got) || withoutEnding(got) != got {
			t.Errorf("%q became %q", query, got)
		}
	})
}

func TestTheKeysOfLibpqAreHeededOrRefusedAndNeverSent(t *testing.T) {
	for _, address := range []string{
		"hostaddr=192.0.2.7 sslmode=require keepalives=1 client_encoding=auto gssencmode=prefer fallback_application_name=a ssl_min_protocol_version=TLSv1.3",
		"postgresql://db.example/x?hostaddr=192.0.2.7&sslmode=require&sslcompression=0&application_name=a&fallback_application_name=b&ssl_min_protocol_version=TLSv1.3",
		"postgresql:///x?hostaddr=192.0.2.7&sslmode=require&application_name=a&ssl_min_protocol_version=TLSv1.3",
	} {
		config, err := parseAddress(address)
		if err != nil {
			t.Fatal(address, err)
		}
		dialled, _ := config.LookupFunc(t.Context(), config.Host)
		if got := fmt.Sprint(config.RuntimeParams, dialled); got != "map[application_name:a] [192.0.2.7]" || config.TLSConfig.MinVersion != tls.VersionTLS13 {
			t.Errorf("%s gives %s", address, got)
		}
	}
	for _, key := range []string{"sslcrl=revoked.pem", "gssencmode=require", "requirepeer=postgres", "hostaddr=db", "hostaddr=192.0.2.7,192.0.2.8", "ssl_max_protocol_version=2"} {
		if _, err := parseAddress("host=db.example password=secret " + key); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s gives %v", key, err)
		}
	}
}
