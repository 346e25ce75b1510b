package drive

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/check/record"
)

func TestRequestsTakeUpRenewedCredentials(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, r.Header.Get("Authorization"))
	}))
	defer server.Close()
	renewed := x509.NewCertPool()
	renewed.AddCert(server.Certificate())
	cfg := client.Config{
		Token: "first", RenewedToken: func() string { return "second" },
		TLS: &tls.Config{RootCAs: x509.NewCertPool()}, RenewedRoots: func() *x509.CertPool { return renewed },
	}
	r := &run{Config: Config{Client: cfg}, http: &http.Client{Transport: transport(cfg)}}
	defer r.http.CloseIdleConnections()
	var e record.Event
	if got := r.exchange(t.Context(), &e, request{method: http.MethodGet, url: server.URL}); string(got) != "Bearer second" {
		t.Errorf("the server got %q; the error is %q", got, e.Error)
	}
}
