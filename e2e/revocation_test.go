package e2e

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

func TestARequestCannotBeHeldOpenPastItsTokensRevocation(t *testing.T) {
	t.Parallel()
	secure, settings := nodetest.Secured(t)
	cluster := nodetest.Start(t, 3, secure)
	settings.URLs = cluster.URLs()
	admin, err := client.New(settings)
	must(t, err)
	defer admin.Close()
	transport := client.NewTransport(settings.TLS)
	transport.ExpectContinueTimeout = time.Minute
	defer transport.CloseIdleConnections()
	for path, text := range map[string]string{
		"/v1/tokens": `{"name": "new", "role": "admin"}`,
		"/v1/write":  `{"runs": [{"machine": "m1", "metric": "jobs", "seq": 1, "time": 1798761600000, "values": [1]}]}`,
	} {
		secret, err := admin.CreateToken(t.Context(), client.Token{Name: "stolen", Role: "admin"})
		must(t, err)
		body, sender := io.Pipe()
		r, err := http.NewRequestWithContext(t.Context(), http.MethodPost, cluster.URL(0)+path, body)
		must(t, err)
		r.Header = http.Header{"Authorization": {"Bearer " + secret}, "Expect": {"100-continue"}}
		go func() {
			// The first byte is taken once the node has let the request in, and asks for its body.
			_, _ = io.WriteString(sender, text[:1])
			err := admin.RevokeToken(t.Context(), "stolen")
			_, _ = io.WriteString(sender, text[1:])
			sender.CloseWithError(err)
		}()
		reply, err := transport.RoundTrip(r)
		must(t, err)
		if reply.Body.Close(); reply.StatusCode != http.StatusUnauthorized {
			t.Errorf("%s: got %s", path, reply.Status)
		}
	}
}
