package auth

import (
	"crypto/tls"
	"fmt"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/reread"
)

// ShowPublic has the node show another certificate to clients that ask for a name which only that certificate has.
// Clients of the cluster's own names go on getting the node's own. It must be called before the node serves.
func (c *Credentials) ShowPublic(public *reread.Files[*tls.Certificate]) error {
	names := public.Get().Leaf.DNSNames
	own := c.file.Get().certificate.Leaf
	if !slices.ContainsFunc(names, func(name string) bool { return own.VerifyHostname(name) != nil }) {
		return fmt.Errorf("the certificate has no name that %s lacks, so nobody would see it: give browsers a name that is not among those of lacuna init --host", NodeFile)
	}
	c.public = public
	return nil
}

func (c *Credentials) clientsCertificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	own := &c.file.Get().certificate
	if c.public == nil || own.Leaf.VerifyHostname(hello.ServerName) == nil {
		return own, nil
	}
	if public := c.public.Get(); public.Leaf.VerifyHostname(hello.ServerName) == nil {
		return public, nil
	}
	return own, nil
}

// publicWarning is how long before the public certificate ends a node says so. Such certificates are often renewed monthly.
const publicWarning = 3 * 24 * time.Hour

// publicTrouble returns what the operator has to do about the public certificate at some time, or nil.
func (c *Credentials) publicTrouble(now time.Time) error {
	if c.public == nil {
		return nil
	}
	end := c.public.Get().Leaf.NotAfter
	if end.Sub(now) < publicWarning {
		return fmt.Errorf("the certificate of --tls-cert ends on %s; put a new one in its place", end.Format(time.DateOnly))
	}
	return c.public.Err()
}
