package goldentest

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"strconv"
	"testing"
)

// Message pins a message that nodes exchange as JSON, where a renamed field would arrive as zero. Version is
// the set of features in which it last changed. The samples of all earlier versions must still decode, whole.
func Message[T any](t testing.TB, name string, version int) {
	t.Helper()
	text, err := json.MarshalIndent(Full[T](), "", "\t")
	if err != nil {
		t.Fatal(err)
	}
	Compare(t, name, strconv.Itoa(version), text)
	samples, _ := filepath.Glob(filepath.Join("testdata", name+"-[0-9]*.golden"))
	for _, path := range samples {
		sample, err := os.ReadFile(path)
		if err == nil {
			decoder := json.NewDecoder(bytes.NewReader(sample))
			decoder.DisallowUnknownFields()
			err = decoder.Decode(new(T))
		}
		if err != nil {
			t.Errorf("%s: %v", path, err)
		}
	}
}

// Full returns a value in which every exported field is set, so that a sample cannot leave out a new one.
func Full[T any]() *T {
	value, count := new(T), 0
	fill(reflect.ValueOf(value).Elem(), &count)
	return value
}

func fill(v reflect.Value, count *int) {
	*count = *count%100 + 1 // fits every type of number
	switch {
	case !v.CanSet() && v.Kind() != reflect.Struct:
	case v.Type() == reflect.TypeFor[json.RawMessage]():
		v.SetBytes([]byte(strconv.Itoa(*count)))
	case v.CanInt():
		v.SetInt(int64(*count))
	case v.CanUint():
		v.SetUint(uint64(*count))
	case v.CanFloat():
		v.SetFloat(float64(*count) + 0.5)
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	case v.Kind() == reflect.String:
		v.SetString("s" + strconv.Itoa(*count))
	default:
		fillContainer(v, count)
	}
}

func fillContainer(v reflect.Value, count *int) {
	switch v.Kind() {
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), count)
	case reflect.Struct:
		for i := range v.NumField() {
			fill(v.Field(i), count)
		}
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fill(v.Index(0), count)
	case reflect.Array:
		for i := range v.Len() {
			fill(v.Index(i), count)
		}
	case reflect.Map:
		key, item := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
		fill(key, count)
		fill(item, count)
		v.Set(reflect.MakeMap(v.Type()))
		v.SetMapIndex(key, item)
	default:
		panic("no sample for a " + v.Type().String())
	}
}
