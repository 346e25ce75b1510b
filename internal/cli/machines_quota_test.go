package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
)

func TestTheCommandThatARefusalNamesRaisesTheQuotaOfEveryTerm(t *testing.T) {
	o := newOperator(t)
	archive := o.cluster.Client()
	target := map[string]client.Stream{"target/slurm": {Period: client.Minute, Target: &client.Target{Profile: []client.Rule{{Metric: "job_info"}}}}}
	for _, m := range []client.Machine{
		{Name: "e1", Site: "oban", Start: new(int64(newYear)), Streams: target},
		{Name: "e1", Term: 2, Since: new(newYear + int64(client.Hour))},
	} {
		if _, err := archive.Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{m}}); err != nil {
			t.Fatal(err)
		}
	}
	samples := make([]client.Sample, client.DefaultQuota+1)
	for i := range samples {
		samples[i] = client.Sample{Metric: "job_info", Labels: map[string]string{"id": fmt.Sprint(i)}}
	}
	flood, err := client.NewScrape(samples...)
	if err != nil {
		t.Fatal(err)
	}
	write := func() []client.Refusal {
		result, err := archive.Write(t.Context(), &client.Write{Runs: []client.Run{
			{Machine: "e1", Metric: "target/slurm", Seq: 1, Time: newYear, Scrapes: client.Scrapes{flood}},
		}})
		if err != nil {
			t.Fatal(err)
		}
		return result.Refused
	}

	o.expectNote(exitUsage, "machines quota e1 --target slurm --samples 5", "at least 20000")
	o.expectNote(exitFailed, "machines quota e1 e2 --target slurm --samples 50000", `no machine is named "e2"`)
	o.expectNote(exitFailed, "machines quota e1 --target node --samples 50000", "no selected machine has target/node")
	refused := write()
	if len(refused) != 1 || refused[0].Code != client.CodeQuota {
		t.Fatalf("got %+v", refused)
	}
	_, command, _ := strings.Cut(refused[0].Message, "run lacuna ")
	o.run(0, "", strings.Fields(strings.ReplaceAll(command, `"`, ""))...)
	if refused := write(); len(refused) > 0 {
		t.Errorf("after %s: %+v", command, refused)
	}
}
