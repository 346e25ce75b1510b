package e2e

import (
	"io"
	"net/http"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

func TestAReplyIsBrokenOffWhenItsTokenIsRevoked(t *testing.T) {
	t.Parallel()
	cluster, admin, web, _ := withAnOutsider(t)
	// These take more text than the buffers on the way can hold.
	const start, runs, readings = 20_000 * model.Day, 8, 250_000
	_, err := admin.Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{{
		Name: "m1", Site: "ayr", Start: new(int64(start)), Streams: map[string]client.Stream{"jobs": {Period: client.Second}},
	}}})
	must(t, err)
	for first := int64(0); first < runs*readings; first += readings {
		run := client.Run{Machine: "m1", Metric: "jobs", Seq: first + 1, Time: start + 1000*first, Values: make([]float64, readings)}
		_, err = admin.Write(t.Context(), &client.Write{Runs: []client.Run{run}})
		must(t, err)
	}
	secret, err := admin.CreateToken(t.Context(), client.Token{Name: "guest", Role: "read"})
	must(t, err)
	url := cluster.URL(0) + "/v1/readings?metric=jobs&from=2024-10-01&to=2024-11-01"
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	must(t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + secret}, "Accept-Encoding": {"identity"}}
	reply, err := web.Do(request)
	must(t, err)
	defer reply.Body.Close()
	must(t, admin.RevokeToken(t.Context(), "guest"))
	if n, err := io.Copy(io.Discard, reply.Body); reply.StatusCode != http.StatusOK || err == nil {
		t.Errorf("got status %d, and all %d bytes", reply.StatusCode, n)
	}
}
