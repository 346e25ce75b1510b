package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

// Nodes join the records of such answers, on their way to another node and to the client.
func TestALargeAnswerComesWholeThroughTLS(t *testing.T) {
	t.Parallel()
	const machines, minutes = 24, 2000
	secure, settings := nodetest.Secured(t)
	cluster := nodetest.Start(t, 3, secure)
	settings.URLs, settings.JSON = cluster.URLs(), true
	admin, err := client.New(settings)
	must(t, err)
	defer admin.Close()
	start := time.Now().Add(-48 * time.Hour).Truncate(time.Hour).UnixMilli()
	declaration := client.Declaration{Backdate: true}
	for i := range machines {
		declaration.Machines = append(declaration.Machines, client.Machine{
			Name: fmt.Sprint("m", i), Site: fmt.Sprint("s", i), Start: &start, Streams: map[string]client.Stream{"jobs": {Period: client.Minute}},
		})
	}
	_, err = admin.Declare(t.Context(), declaration)
	must(t, err)
	for range 6 {
		answer, err := admin.Query(t.Context(), client.Query{
			Metric: "jobs", From: start, To: start + minutes*int64(client.Minute), Step: client.Minute, By: []string{"site"}, Over: "sum", Across: "sum",
		})
		must(t, err)
		whole := func(s client.Series) bool { return slices.Equal(s.Missing, slices.Repeat([]int64{1}, minutes)) }
		if len(slices.DeleteFunc(slices.Clone(answer.Series), whole)) > 0 || len(answer.Series) != machines {
			t.Fatalf("not all of %d series lack one reading in each minute", len(answer.Series))
		}
	}
}
