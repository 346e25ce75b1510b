package backup

import (
	"bytes"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
)

// The second release's restore would take an empty tail for the beginning of an epoch.
func TestAFileHasTheCountAtASeamInAFormThatEarlierRestoresPassOver(t *testing.T) {
	t.Parallel()
	old := newStory(t)
	jobs := client.Stream{Period: client.Minute, Hold: client.Minute}
	old.declare(client.Machine{Name: "m", Site: "ayr", Start: minuteAt(0), Streams: map[string]client.Stream{"jobs": jobs}})
	old.declare(client.Machine{Name: "m", Term: 2, Since: minuteAt(60), Labels: map[string]string{"rack": "7"}})
	write(t, old.Client, client.Write{Marks: []client.Mark{
		{Machine: "m", Metric: "jobs", Epoch: t0, Seq: 70, Through: *minuteAt(70)},
		{Machine: "m", Metric: "jobs", Epoch: *minuteAt(70), Seq: 10, Through: *minuteAt(100)},
	}})
	file, err := newFileReader(bytes.NewReader(backUp(t, old.Client)))
	check(t, err)
	_, next, err := readMachines(file)
	check(t, err)
	_, _, stream, err := unpackReadings(next.packed)
	check(t, err)
	var anchors []client.Tail
	_, err = client.DecodeReadings(bytes.NewReader(stream), func(s *client.SourceReadings) error {
		if slices.ContainsFunc(s.Tails, isAnchor) {
			t.Errorf("the file has the tails %+v", s.Tails)
		}
		unstowAnchor(s)
		anchors = append(anchors, slices.DeleteFunc(s.Tails, func(t client.Tail) bool { return !isAnchor(t) })...)
		return nil
	})
	if check(t, err); !slices.Equal(anchors, []client.Tail{{From: *minuteAt(70), To: *minuteAt(70), Epoch: t0, Seq: 70}}) {
		t.Errorf("got the anchors %+v", anchors)
	}
}
