package query

import (
	"reflect"
	"testing"
)

// fill gives every field under v a value of its own, so that a field which a message forgets to name is found.
func fill(t *testing.T, v reflect.Value, next *int64) {
	*next++
	switch kind := v.Kind(); {
	case kind == reflect.Struct:
		for i := range v.NumField() {
			fill(t, v.Field(i), next)
		}
	case kind == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		fill(t, v.Index(0), next)
		fill(t, v.Index(1), next)
	case kind == reflect.String:
		v.SetString(string(rune('a' + *next)))
	case kind == reflect.Bool:
		v.SetBool(true)
	case v.CanInt():
		v.SetInt(-*next)
	case v.CanUint():
		v.SetUint(uint64(*next))
	case v.CanFloat():
		v.SetFloat(float64(*next) / 3)
	default:
		t.Fatalf("a message has a field of type %s", v.Type())
	}
}

func TestEveryFieldOfARequestArrives(t *testing.T) {
	for _, sent := range []message{new(request), new(scanRequest), new(readingsRequest)} {
		fill(t, reflect.ValueOf(sent).Elem(), new(int64))
		b, got := encode(sent), reflect.New(reflect.TypeOf(sent).Elem()).Interface().(message)
		if rest, err := decode(b, got); err != nil || len(rest) > 0 || !reflect.DeepEqual(got, sent) {
			t.Errorf("%+v arrived as %+v (%v): name each field in its code method", sent, got, err)
		}
		if r, ok := sent.(*scanRequest); ok { // it may end without this
			r.WithinLives = false
			b = encode(r)
		}
		for cut := range b {
			if _, err := decode(b[:cut], got); err == nil {
				t.Errorf("%d of the %d bytes of a %T passed", cut, len(b), sent)
			}
		}
	}
}
