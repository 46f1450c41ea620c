package command

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"io"
	"math/big"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater/internal/client"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

func logOf(t *testing.T, c *clustertest.Cluster, node int) string {
	text, err := os.ReadFile(filepath.Join(c.Folder(node), config.LogFile))
	check(t, err)
	return string(text)
}

func awaitLog(t *testing.T, c *clustertest.Cluster, node int, text string, times int) {
	t.Helper()
	clustertest.Eventually(t, "the log says "+text, func() bool { return strings.Count(logOf(t, c, node), text) >= times })
}

// writeCertificate writes a new certificate and its key to one file, and returns a client that trusts only that.
func writeCertificate(t *testing.T, path string) *http.Client {
	public, private, err := ed25519.GenerateKey(nil)
	check(t, err)
	form := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	der, err := x509.CreateCertificate(rand.Reader, form, form, public, private)
	check(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	check(t, err)
	both := slices.Concat(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))
	check(t, os.WriteFile(path, both, 0o600))
	trusted := x509.NewCertPool()
	trusted.AppendCertsFromPEM(both)
	return &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: trusted}, DisableKeepAlives: true}}
}

func TestAHangUpReloadsTokensAndTheCertificateOrNothing(t *testing.T) {
	t.Parallel()
	const first, second, writer = "the-first-reader-token", "the-second-reader-token", "the-second-write-token"
	c := clustertest.Start(t, 2)
	c.Stop(0)
	in := func(name string) string { return filepath.Join(c.Folder(0), name) }
	write := func(name, text string) { check(t, os.WriteFile(in(name), []byte(text), 0o600)) }
	settings, err := os.ReadFile(in(config.SettingsFile))
	check(t, err)
	write(config.SettingsFile, strings.NewReplacer("public = true", "", `tls_cert = ""`, `tls_cert = "both.pem"`, `tls_key = ""`, `tls_key = "both.pem"`).Replace(string(settings)))
	write(config.ReaderTokensFile, first)
	old := writeCertificate(t, in("both.pem"))
	c.Launch(0)
	status := func(by *http.Client, path, token string) int {
		req, err := http.NewRequest(http.MethodGet, strings.Replace(c.Nodes[0].URL, "http", "https", 1)+path, nil)
		check(t, err)
		req.Header.Set("Authorization", "Bearer "+token)
		resp, err := by.Do(req)
		if err != nil {
			return 0
		}
		defer resp.Body.Close()
		return resp.StatusCode
	}
	hangUp := func() {
		pid, err := config.Running(c.Folder(0))
		check(t, err)
		check(t, syscall.Kill(pid, syscall.SIGHUP))
	}
	clustertest.Eventually(t, "the node serves", func() bool { return status(old, "/network", first) == 200 })

	write(config.ReaderTokensFile, second)
	write(config.WriteTokenFile, writer)
	write("both.pem", "half written")
	hangUp()
	awaitLog(t, c, 0, "cannot reload", 1)
	if status(old, "/network", first) != 200 || status(old, "/network", second) != 401 {
		t.Error("a reload that failed changed something")
	}

	renewed := writeCertificate(t, in("both.pem"))
	hangUp()
	awaitLog(t, c, 0, "reloaded", 1)
	const operators = "/debug/pprof/goroutine"
	got := []int{status(old, "/network", second), status(renewed, "/network", first), status(renewed, "/network", second),
		status(renewed, operators, c.Nodes[0].Token), status(renewed, operators, writer)}
	if !slices.Equal(got, []int{0, 401, 200, 401, 200}) {
		t.Errorf("after the reload: %v", got)
	}
}

func TestTheLogNamesRefusalsAndFailedAuthorizationsAtABoundedRate(t *testing.T) {
	t.Parallel()
	const guess = "a-token-that-must-not-be-logged"
	c := clustertest.Start(t, 3)
	clustertest.Write(t, c.Nodes[2], []byte(`{"type":"Feature","id":"r","geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z"}}`))
	c.Settle()
	c.Kill(2)
	node, began := client.Client{URL: c.Nodes[0].URL, Token: guess}, time.Now()
	for range 200 {
		if _, err := node.Bulk(t.Context(), "a0000", nil); err == nil {
			t.Fatal("a wrong token wrote")
		}
	}
	_, err := client.Client{URL: node.URL}.Search(t.Context(), client.Search{MinCoverage: 1, DeadlineMS: clustertest.PatientMS})
	check(t, err)
	awaitLog(t, c, 0, `missing="a0002 (unreachable)"`, 1)
	log := logOf(t, c, 0)
	if lines := strings.Count(log, "not authorized"); lines < 10 || lines > 11+int(time.Since(began).Seconds()/5) || strings.Contains(log, guess) {
		t.Errorf("%d lines of failed authorizations", lines)
	}

	resp, err := http.Get(node.URL + "/metrics")
	check(t, err)
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	if check(t, err); !strings.Contains(string(text), "tidewater_unauthorized_total 200\n") {
		t.Error("the failures were not counted")
	}
	for line := range strings.Lines(string(text)) {
		if words := strings.Fields(line); words[1] == "TYPE" && !strings.Contains(string(text), "# HELP "+words[2]+" ") {
			t.Errorf("%s has no row in docs/metrics.md", words[2])
		}
	}
}
