package client

import (
	"cmp"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strings"
	"sync"

	"github.com/lacuna-archive/lacuna/wire"
)

// revocations holds the certificates that nodes have called revoked.
type revocations struct{ certificates sync.Map }

// certificateName has the common names of a certificate and of its CA. Another cluster's nodes may have the same names.
type certificateName struct{ subject, issuer string }

var errRevoked = errors.New("it shows the certificate of a removed node")

func shownIn(state *tls.ConnectionState) certificateName {
	leaf := state.PeerCertificates[0]
	return certificateName{leaf.Subject.CommonName, leaf.Issuer.CommonName}
}

func (r *revocations) cover(state *tls.ConnectionState) bool {
	_, revoked := r.certificates.Load(shownIn(state))
	return revoked
}

// learn tells whether a reply had news. A node that tells of its own removal is about to exit, and may finish.
func (r *revocations) learn(resp *http.Response) (news bool) {
	told := resp.Header.Get(wire.RevokedHeader)
	if told == "" || resp.TLS == nil {
		return false
	}
	teller := shownIn(resp.TLS)
	for subject := range strings.SplitSeq(told, ",") {
		if subject != teller.subject {
			_, known := r.certificates.LoadOrStore(certificateName{subject, teller.issuer}, nil)
			news = news || !known
		}
	}
	return news
}

// roundTrip sends nothing to a removed node, whichever transport has connected, and believes no reply that was on its way.
func (c *Client) roundTrip(r *http.Request) (*http.Response, error) {
	var refusal error
	trace := &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		refusal = nil
		if conn, isTLS := got.Conn.(*tls.Conn); isTLS && c.revoked.cover(new(conn.ConnectionState())) {
			conn.NetConn().Close()
			refusal = &url.Error{Err: &net.OpError{Op: "dial", Net: "tcp", Addr: conn.RemoteAddr(), Err: errRevoked}}
		}
	}}
	resp, err := c.http.Do(r.WithContext(httptrace.WithClientTrace(r.Context(), trace)))
	if err != nil {
		return nil, cmp.Or(refusal, err)
	}
	if resp.TLS != nil && c.revoked.cover(resp.TLS) {
		resp.Body.Close()
		c.http.CloseIdleConnections()
		return nil, &url.Error{Err: errRevoked}
	}
	if c.revoked.learn(resp) {
		c.http.CloseIdleConnections()
	}
	return resp, nil
}
