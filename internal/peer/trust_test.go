package peer

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"strings"
	"testing"
	"time"
)

func TestACertificateOutOfItsTimeNamesTheMend(t *testing.T) {
	past, future := time.Date(2001, 2, 3, 0, 0, 0, 0, time.UTC), time.Now().AddDate(1, 0, 0)
	for want, certificate := range map[string]*x509.Certificate{
		"its certificate expired on 2001-02-03; run lacuna init again": {NotAfter: past},
		"the CA of its certificate expired on 2001-02-03":              {NotAfter: past, IsCA: true},
		"check the clocks": {NotBefore: future, NotAfter: future},
	} {
		err := certificateRefusal(&tls.CertificateVerificationError{Err: x509.CertificateInvalidError{Cert: certificate, Reason: x509.Expired}})
		if !errors.As(err, new(refusal)) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, and not a refusal with %q", err, want)
		}
	}
}

func TestABrokenLinkIsNoRefusal(t *testing.T) {
	for _, broken := range []error{io.EOF, &net.OpError{Op: "read", Err: net.ErrClosed}} {
		err := certificateRefusal(broken)
		if err != nil {
			t.Errorf("%v becomes %v", broken, err)
		}
	}
}
