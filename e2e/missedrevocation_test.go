package e2e

import (
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

// withAnOutsider starts a secured cluster, whose administrator does not use the last node.
func withAnOutsider(t *testing.T) (cluster *nodetest.Cluster, admin *client.Client, web *http.Client, first string) {
	secured, settings := nodetest.Secured(t)
	cluster = nodetest.Start(t, 3, secured)
	settings.URLs = cluster.URLs()[:2]
	admin, err := client.New(settings)
	must(t, err)
	web = &http.Client{Transport: client.NewTransport(settings.TLS)}
	t.Cleanup(admin.Close)
	t.Cleanup(web.CloseIdleConnections)
	return cluster, admin, web, settings.Token
}

func TestACutOffNodeShowsARevokedTokenNothing(t *testing.T) {
	t.Parallel()
	cluster, admin, web, first := withAnOutsider(t)
	secret, err := admin.CreateToken(t.Context(), client.Token{Name: "stolen", Role: "admin"})
	must(t, err)
	_, err = admin.Declare(t.Context(), client.Declaration{Machines: []client.Machine{{
		Name: "m1", Site: "ayr", Streams: map[string]client.Stream{"jobs": {Period: client.Minute}},
	}}})
	must(t, err)
	paths := []string{
		"/debug/pprof/goroutine", "/metrics", "/v1/cluster", "/v1/nodes", "/v1/labels",
		"/v1/query?metric=jobs&from=now-1h&to=now&by=machine&partial=true",
		"/v1/time", "/v1/eval?expr=1", "/api/v1/query?query=1", "/v1/token",
	}
	for _, path := range paths {
		waittest.Eventually(t, "the token works", func() bool {
			return statusOf(t, web, cluster.URL(2)+path, secret) == http.StatusOK
		})
	}
	cluster.Isolate(2)
	must(t, admin.RevokeToken(t.Context(), "stolen"))
	var asking sync.WaitGroup
	// The refusal of a question that is too large would count the machines.
	for _, path := range append(paths, "/v1/query?metric=jobs&from=now-1d&to=now&by=machine&step=1ms") {
		asking.Go(func() {
			if status := statusOf(t, web, cluster.URL(2)+path, secret); status != http.StatusServiceUnavailable {
				t.Errorf("%s: got %d", path, status)
			}
		})
	}
	if status := statusOf(t, web, cluster.URL(2)+"/v1/cluster", first); status != http.StatusServiceUnavailable {
		t.Errorf("the token that the node's credentials name got %d", status)
	}
	asking.Wait()
	for path, want := range map[string]int{"/-/healthy": http.StatusOK, "/certain/-/healthy": http.StatusOK, "/-/ready": http.StatusServiceUnavailable} {
		waittest.Eventually(t, path+" needs no token", func() bool { return statusOf(t, web, cluster.URL(2)+path, "") == want })
	}
}

func statusOf(t *testing.T, web *http.Client, url, token string) int {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	must(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	reply, err := web.Do(request)
	must(t, err)
	defer reply.Body.Close()
	_, err = io.Copy(io.Discard, reply.Body)
	must(t, err)
	return reply.StatusCode
}

func TestANodeThatMissedARevocationGivesTheTokenNoAnswer(t *testing.T) {
	t.Parallel()
	cluster, admin, web, _ := withAnOutsider(t)
	_, err := admin.Declare(t.Context(), client.Declaration{Machines: []client.Machine{{
		Name: "m1", Site: "ayr", Streams: map[string]client.Stream{"jobs": {Period: client.Minute}},
	}}})
	must(t, err)
	for i, path := range []string{"/v1/query?metric=jobs&from=now-1h&to=now", "/v1/machines", "/api/v1/query?query=jobs"} {
		name := fmt.Sprint("reader", i)
		secret, err := admin.CreateToken(t.Context(), client.Token{Name: name, Role: "read"})
		must(t, err)
		ask := func() int { return statusOf(t, web, cluster.URL(2)+path, secret) }
		waittest.Eventually(t, "the token works", func() bool { return ask() == http.StatusOK })
		cluster.Isolate(2)
		must(t, admin.RevokeToken(t.Context(), name))
		cluster.Heal()
		waittest.Eventually(t, "the token is refused", func() bool {
			status := ask()
			if status == http.StatusOK {
				t.Fatalf("%s answered a revoked token", path)
			}
			return status == http.StatusUnauthorized
		})
	}
}
