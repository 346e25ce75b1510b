package query

import "github.com/lacuna-archive/lacuna/wire"

// AnswerBytes returns what [Service.Answer] has left on its request's account for an answer. A caller that
// asks many questions gives that back when it is done with each.
func AnswerBytes(a *wire.Answer) int64 {
	if len(a.Series) == 0 {
		return 0
	}
	return int64(len(a.Series)) * (decodedSeriesBytes + int64(len(a.Series[0].Observed))*decodedCellBytes)
}
