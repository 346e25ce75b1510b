package wire

import "github.com/lacuna-archive/lacuna/model"

// Extend adds a reading to a run that lists its times, if the run is empty or the reading comes next
// in it. A run stays within one day, so that it expires whole.
func (r *Run) Extend(epoch, seq, time int64, value float64) bool {
	if len(r.Values) == 0 {
		r.Epoch, r.Seq = epoch, seq
	} else if epoch != r.Epoch || seq != r.Seq+int64(len(r.Values)) || time/model.Day != r.Times[0]/model.Day {
		return false
	}
	r.Times, r.Values = append(r.Times, time), append(r.Values, value)
	return true
}
