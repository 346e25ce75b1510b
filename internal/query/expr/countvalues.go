package expr

import (
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
	"github.com/lacuna-archive/lacuna/internal/query/points"
	"github.com/lacuna-archive/lacuna/wire"
)

// labelByValue is the function that gives each point a label with its value. No expression can name it.
var labelByValue = &parser.Function{
	Name: "count_values", ArgTypes: []parser.ValueType{parser.ValueTypeVector, parser.ValueTypeString}, ReturnType: parser.ValueTypeVector,
}

// asCount turns count_values into a count by the label that [labelByValue] sets. Every rule for label_replace then holds for it.
func asCount(e parser.AggregateExpr) parser.AggregateExpr {
	labelled := &parser.Call{Func: labelByValue, Args: parser.Expressions{e.Expr, e.Param}}
	if !e.Without {
		e.Grouping = append(slices.Clip(e.Grouping), labelSet(labelled))
	}
	e.Op, e.Expr, e.Param = parser.COUNT, labelled, nil
	return e
}

// labelledByValue is the node of [labelByValue]. Its series may have the same labels, so only an aggregation may take them.
func (c *compiler) labelledByValue(e *parser.Call, s scope) node {
	label := labelSet(e)
	if label == "" || label == VariantLabel || len(label) > maxLabelBytes || !utf8.ValidString(label) {
		return c.fail(wire.Invalidf("count_values cannot set the label %.60q: choose another name, in UTF-8", label))
	}
	c.prune(e.Args[0], everyLabel)
	return c.columns(e.Args[0], s).then(func(v vector) (all vector, err error) {
		for i := 0; i < len(v) && err == nil; i++ {
			all, err = c.appendByValue(all, v[i], label)
		}
		return all, err
	})
}

// appendByValue appends a series for each value that one has. Where its value is not known, it is an unseen series with that label open.
func (e *evaluation) appendByValue(all vector, s Series, label string) (vector, error) {
	const unknown = ""
	rows, steps := map[string]int{}, s.steps()
	var digits []byte
	var p bounds.Point
	rowsOfUsual := map[float64]int{}
	for step := range steps {
		if s.isAbsent(step) {
			continue
		}
		s.get(step, &p)
		isUsual := s.column != nil && s.column.IsUsual(step)
		row, found := rowsOfUsual[p.Lower]
		if isUsual && found {
			all[row].column.Put(step, &p)
			continue
		}
		digits = digits[:0]
		// The last digits of a rounded figure may still change while it lacks a reading.
		if !s.isUnseen() && (p.Known() || p.Overflowed() && p.Missing == 0) && (p.Missing == 0 || !p.HasLost()) {
			digits = strconv.AppendFloat(digits, p.Value(), 'f', -1, 64)
		} else {
			p.Presence = bounds.Possible
		}
		row, found = rows[string(digits)]
		if !found {
			err := e.reserve(len(all), 1, steps)
			if err != nil {
				return nil, err
			}
			text := string(digits)
			own := Series{Labels: labels.NewBuilder(s.Labels).Set(label, text).Labels()}
			if text == unknown {
				own.Points, own.unseen = newPoints(steps), opening(s.open().Or(points.Only(label)), make([]float64, steps))
			} else {
				own.column = e.newColumn(steps)
				own.column.SetAbsent()
			}
			row, rows[text], all = len(all), len(all), append(all, own)
		}
		if isUsual {
			rowsOfUsual[p.Lower] = row
		}
		all[row].put(step, p)
		if all[row].isUnseen() {
			all[row].unseen.most[step] = s.most(step)
		}
	}
	return all, e.ctx.Err()
}
