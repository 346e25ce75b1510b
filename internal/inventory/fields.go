package inventory

import (
	"fmt"
	"reflect"
	"slices"
)

// Gob skips a field that the reader does not know, without an error. A program that read a newer
// record would then serve, and pass on, another inventory under the same revision. So a record names
// the fields that hold a value in it, and a reader that lacks one of them refuses the record. A
// new field that is still zero stops nobody, which lets old and new programs run side by side.

// field is one place in the tree of types under storedRecord.
type field struct {
	path   string  // such as ".Machines.Streams.Hold"
	fields []field // of a struct, by index
}

var recordFields = fieldsOf("", reflect.TypeFor[storedRecord]())

func fieldsOf(path string, t reflect.Type) field {
	for t.Kind() == reflect.Pointer || t.Kind() == reflect.Slice || t.Kind() == reflect.Array {
		t = t.Elem()
	}
	f := field{path: path}
	if t.Kind() == reflect.Struct {
		for inner := range t.Fields() {
			f.fields = append(f.fields, fieldsOf(path+"."+inner.Name, inner.Type))
		}
	}
	return f
}

func (f *field) has(path string) bool {
	return f.path == path || slices.ContainsFunc(f.fields, func(inner field) bool { return inner.has(path) })
}

// usage notes which fields hold a value. It has the shape of a field.
type usage struct {
	used   bool
	fields []usage
}

func (u *usage) note(f *field, v reflect.Value) {
	switch {
	case f.fields == nil:
		u.used = u.used || !v.IsZero()
	case v.Kind() == reflect.Struct:
		if !u.used {
			u.used, u.fields = true, make([]usage, len(f.fields))
		}
		for i := range f.fields {
			u.fields[i].note(&f.fields[i], v.Field(i))
		}
	case v.Kind() != reflect.Pointer:
		for i := range v.Len() {
			u.note(f, v.Index(i))
		}
	case !v.IsNil():
		u.note(f, v.Elem())
	}
}

func (u *usage) appendPaths(paths []string, f *field) []string {
	if u.used && f.fields == nil {
		return append(paths, f.path)
	}
	for i := range u.fields {
		paths = u.fields[i].appendPaths(paths, &f.fields[i])
	}
	return paths
}

// fieldsInUse returns the paths of the fields that are not zero.
func (p *storedRecord) fieldsInUse() []string {
	var u usage
	u.note(&recordFields, reflect.ValueOf(p))
	return u.appendPaths(nil, &recordFields)
}

// checkFields refuses a record whose writer used a field that this program lacks.
func (p *storedRecord) checkFields() error {
	for _, path := range p.Uses {
		if !recordFields.has(path) {
			return fmt.Errorf("it uses the field %.100q: %w", path, ErrNewerFormat)
		}
	}
	return nil
}
