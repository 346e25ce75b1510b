// Package view gives a source's facts as they count: within its life, and with its corrections applied.
//
// The store knows only facts, and the inventory only what was declared. This is the one place that says what a
// declaration does to facts:
//
//   - Ended or reset time is not the source's. Facts there are hidden, and a pause that rests on them alone is a tail,
//     unless the reset vouched for it (life.go).
//   - Voided time lies between the parts of a source, and is hidden from each in the same way (parts.go).
//   - Waiting time has no figures: a gap that begins there is a tail (life.go, listed.go).
//   - Retracted time is a tail. Its readings count as stored, and give no figure (rules.go).
//   - Doubted pauses are retracted time to a level, and nothing to other questions (pauses.go).
//   - Time that is given up changes no figure. It only says which holes will stay (losses.go).
//
// A question opens a [Reader]. Where a source is [Rules.Plain], sums that were made from its stored readings alone may
// stand in for them. Any other is asked for its holes and its standing readings.
package view

import (
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/model"
)

// ErrExpired says that a span begins before the oldest day that a shard keeps.
var ErrExpired = store.ErrExpired

// Shard is a store that has passed a read barrier. Only this package calls Read.
type Shard interface {
	Extremes(sources []model.SourceID, visit func(i int, least, greatest float64))
	Read(sources []model.SourceID, span model.Span) (*store.Reader, error)
}
