package client

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"net/http"
	"testing"

	"github.com/lacuna-archive/lacuna/wire"
)

func TestARevocationCoversOnlyItsOwnCA(t *testing.T) {
	shown := func(node, ca string) *tls.ConnectionState {
		leaf := &x509.Certificate{Subject: pkix.Name{CommonName: wire.NodeSubject(node)}, Issuer: pkix.Name{CommonName: ca}}
		return &tls.ConnectionState{PeerCertificates: []*x509.Certificate{leaf}}
	}
	var r revocations
	r.learn(&http.Response{TLS: shown("n1", "old"), Header: http.Header{wire.RevokedHeader: {wire.NodeSubject("n4")}}})
	if !r.cover(shown("n4", "old")) || r.cover(shown("n4", "new")) {
		t.Error("just the old n4 must be refused")
	}
}
