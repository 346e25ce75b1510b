package main

import (
	"fmt"
	"iter"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/getkin/kin-openapi/openapi3"
)

func apiPage(file string) (string, error) {
	api, err := openapi3.NewLoader().LoadFromFile(file)
	if err != nil {
		return "", err
	}
	p := newPage("The HTTP API", "internal/api/openapi.yaml")
	p.paragraph(sentences(api.Info.Description))
	p.paragraph("[Conventions](conventions.md) covers errors and repeated requests, and [Writing over HTTP](writing.md) has a first exchange.")
	p.paragraph("## Endpoints")
	for route, item := range sorted(api.Paths.Map()) {
		for method, operation := range sorted(item.Operations()) {
			p.paragraph("### " + method + " " + route)
			p.operation(operation)
		}
	}
	p.paragraph("## Types")
	for name, schema := range sorted(api.Components.Schemas) {
		p.paragraph("### " + name)
		p.paragraph(sentences(meaning(schema), "Type: "+typeOf(schema)+"."))
		p.fields(schema)
	}
	return p.String(), nil
}

func (p *page) operation(o *openapi3.Operation) {
	p.paragraph(sentences(o.Summary+".", o.Description))
	if strings.HasSuffix(o.OperationID, "ByForm") {
		return // all else is as for GET
	}
	var rows [][]string
	for _, ref := range o.Parameters {
		v := ref.Value
		rows = append(rows, []string{code(v.Name) + when(v.In == openapi3.ParameterInHeader, " header"), typeOf(v.Schema),
			sentences(v.Description, when(v.Required, "Required."), meaning(v.Schema), note("Example", v.Example))})
	}
	p.table([]string{"parameter", "type", "meaning"}, rows)
	if o.RequestBody != nil {
		p.body(sentences("**Request.**", o.RequestBody.Value.Description), o.RequestBody.Value.Content)
	}
	for status, reply := range sorted(o.Responses.Map()) {
		if status == "default" {
			continue // errors have one form everywhere
		}
		headers := note("Headers", slices.Sorted(maps.Keys(reply.Value.Headers))...)
		p.body(sentences("**Reply "+status+".**", *reply.Value.Description, headers), reply.Value.Content)
	}
}

func (p *page) body(about string, content openapi3.Content) {
	json := content["application/json"]
	if json == nil {
		p.paragraph(about)
		return
	}
	p.paragraph(about + " Body: " + typeOf(json.Schema) + ".")
	p.fields(json.Schema)
}

func (p *page) fields(s *openapi3.SchemaRef) {
	p.table([]string{"field", "type", "meaning"}, fieldRows("", s))
}

// fieldRows lists the fields under a path, down to the types that have a name and so a section of their own.
func fieldRows(under string, s *openapi3.SchemaRef) (rows [][]string) {
	if s == nil || s.Ref != "" {
		return nil
	}
	for _, part := range s.Value.AllOf {
		rows = append(rows, fieldRows(under, part)...)
	}
	for name, field := range sorted(s.Value.Properties) {
		full := strings.TrimPrefix(under+"."+name, ".")
		rows = append(rows, []string{code(full), typeOf(field), sentences(meaning(field), when(slices.Contains(s.Value.Required, name), "Required."))})
		rows = append(rows, fieldRows(full, field)...)
	}
	return slices.Concat(rows, fieldRows(under+"[]", s.Value.Items), fieldRows(under+".NAME", s.Value.AdditionalProperties.Schema))
}

func typeOf(s *openapi3.SchemaRef) string {
	switch v := s.Value; {
	case s.Ref != "":
		return fmt.Sprintf("[%s](#%s)", path.Base(s.Ref), strings.ToLower(path.Base(s.Ref)))
	case v.AllOf != nil:
		return joinTypes(v.AllOf, " and ")
	case v.OneOf != nil:
		return joinTypes(v.OneOf, " or ")
	case v.Items != nil:
		return "list of " + typeOf(v.Items)
	case v.AdditionalProperties.Schema != nil:
		return "map to " + typeOf(v.AdditionalProperties.Schema)
	default:
		return strings.Join(v.Type.Slice(), " or ")
	}
}

func joinTypes(parts openapi3.SchemaRefs, by string) string {
	var types []string
	for _, part := range parts {
		types = append(types, typeOf(part))
	}
	return strings.Join(types, by)
}

func meaning(s *openapi3.SchemaRef) string {
	return when(s.Ref == "", sentences(s.Value.Description, note("One of", s.Value.Enum...), note("Default", s.Value.Default)))
}

func sorted[M ~map[string]V, V any](m M) iter.Seq2[string, V] {
	return func(yield func(string, V) bool) {
		for _, key := range slices.Sorted(maps.Keys(m)) {
			if !yield(key, m[key]) {
				return
			}
		}
	}
}
