package golden

import (
	"cmp"
	"reflect"
	"slices"
	"strings"
)

// ListFields returns the path and the kind of each field that an encoder with the struct tag tagKey writes for T.
func ListFields[T any](tagKey string) Values {
	values := Values{}
	values.addFields(reflect.TypeFor[T]().String(), reflect.TypeFor[T](), tagKey, nil)
	return values
}

func (v Values) addFields(path string, t reflect.Type, tagKey string, parents []reflect.Type) {
	switch kind := t.Kind(); {
	case kind == reflect.Pointer:
		v.addFields(path, t.Elem(), tagKey, parents)
	case kind == reflect.Slice || kind == reflect.Array || kind == reflect.Map:
		v.addFields(path+"[]", t.Elem(), tagKey, parents)
	case kind != reflect.Struct || t.PkgPath() == "time" || slices.Contains(parents, t):
		v[path] = kind.String()
	default:
		for i := range t.NumField() {
			field := t.Field(i)
			name, options, _ := strings.Cut(field.Tag.Get(tagKey), ",")
			if field.Anonymous && name == "" {
				v.addFields(path, field.Type, tagKey, append(parents, t))
			} else if field.IsExported() && name != "-" {
				if strings.Contains(options, "string") {
					field.Type = reflect.TypeFor[string]()
				}
				v.addFields(path+"."+cmp.Or(name, field.Name), field.Type, tagKey, append(parents, t))
			}
		}
	}
}
