package query

import (
	"maps"
	"reflect"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/query/targets"
	"github.com/lacuna-archive/lacuna/wire"
)

// alignGroups gives an answer about series and its next piece the same groups. Where one of them does not list a group,
// that has the figures of its unseen series.
func alignGroups(answer, piece *wire.Answer, by []string) {
	if !reflect.DeepEqual(answer.Unavailable, piece.Unavailable) { // a group may then be absent for that reason
		piece.Series = nil
		return
	}
	ofAnswer, ofPiece := byKey(answer, by), byKey(piece, by)
	for key, s := range ofPiece.Of {
		if known := standIn(&ofAnswer, key); known != nil && known.Unseen && !s.Unseen { // it has come meanwhile
			listed := &wire.Series{Labels: s.Labels}
			appendCells(listed, known)
			ofAnswer.Put(key, listed)
		}
	}
	answer.Series, piece.Series = []wire.Series{}, nil
	for _, key := range slices.SortedFunc(maps.Keys(ofAnswer.Of), targets.Key.Compare) {
		answer.Series = append(answer.Series, *ofAnswer.Of[key])
		if s := standIn(&ofPiece, key); s != nil {
			piece.Series = append(piece.Series, *s)
			piece.Series[len(piece.Series)-1].Labels = ofAnswer.Of[key].Labels
		}
	}
}

func byKey(a *wire.Answer, by []string) (series targets.Keys[*wire.Series]) {
	for i := range a.Series {
		s := &a.Series[i]
		series.Put(targets.NewKey(by, func(name string) string {
			if s.Unseen && s.Labels[name] == wire.Unseen {
				return targets.Open
			}
			return s.Labels[name]
		}), s)
	}
	return series
}

// standIn returns the series with the most labels that a key fits, or nil.
func standIn(series *targets.Keys[*wire.Series], key targets.Key) (best *wire.Series) {
	fewest := 0
	for fitted, s := range series.FittedBy(key) {
		if best == nil || fitted.Opens() < fewest {
			best, fewest = s, fitted.Opens()
		}
	}
	return best
}
