package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"net/url"
	"strings"
	"sync"

	"github.com/lacuna-archive/lacuna/wire"
)

// revocations holds the certificates that nodes have called revoked.
type revocations struct{ certificates sync.Map }

// certificateName has the common names of a certificate and of its CA. Another cluster's nodes may have the same names.
type certificateName struct{ subject, issuer string }

// revocationsKey carries them to the dial.
type revocationsKey struct{}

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

// roundTrip sends nothing over a new connection to a removed node, and believes nothing over one that was in use.
func (c *Client) roundTrip(r *http.Request) (*http.Response, error) {
	resp, err := c.http.Do(r.WithContext(context.WithValue(r.Context(), revocationsKey{}, &c.revoked)))
	if err != nil {
		return nil, err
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
