package backup

import (
	"errors"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

func TestARefusedReadingTakesNoOthersOfItsRunWithIt(t *testing.T) {
	t.Parallel()
	old, fresh := newStory(t), newStory(t)
	old.carry("n1", map[string]string{"jobs": "", nodeTarget: "load"}, 0)
	old.run("n2", 0, 1)
	old.declare(client.Machine{Name: "n2", Streams: map[string]client.Stream{"load": {Period: client.Hour, Start: new(day(0))}}})
	fresh.declare(old.machines()...)

	lastHour := day(1) - model.Hour
	other, err := client.NewScrape(client.Sample{Metric: "load", Value: 9})
	check(t, err)
	fresh.declare(client.Machine{Name: "n2", Streams: map[string]client.Stream{"jobs": {End: &lastHour}}})
	fresh.declare(client.Machine{Name: "n2", Term: 2, Since: &lastHour})
	write(t, fresh.Client, client.Write{Runs: []client.Run{
		{Machine: "n1", Metric: "jobs", Epoch: lastHour, Seq: 1, Time: lastHour, Values: []float64{9}},
		{Machine: "n1", Metric: nodeTarget, Epoch: lastHour, Seq: 1, Time: lastHour, Scrapes: client.Scrapes{other}},
	}})
	if err := fresh.attempt(old.backUpOn(1)); !errors.Is(err, errLacksStream) || !strings.HasPrefix(err.Error(), "69 readings are restored") {
		t.Errorf("the restore gives %v", err)
	}
	for metric, want := range map[string]int64{"jobs": 2 * 23, nodeTarget: 23} {
		held, err := fresh.Readings(t.Context(), client.Selection{Metric: metric, From: day(0), To: lastHour})
		if check(t, err); held.Stored != want {
			t.Errorf("%s has %d readings, want %d", metric, held.Stored, want)
		}
	}
}
