package golden

import (
	"fmt"
	"reflect"
	"time"
	"unsafe"

	"github.com/zeebo/xxh3"

	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/version"
)

// variantCount is the number of samples of a type. Each has other booleans, lengths and nil pointers.
const variantCount = 5

// formerFieldNames has the name under which a renamed field has got its values.
var formerFieldNames = map[string]string{}

// ListSamples returns values of T in which every field, exported or not, is set. The values depend only on the fields' names,
// so a new field changes an encoding if it is encoded, and a moved one if it moves there.
func ListSamples[T any]() []*T {
	samples := make([]*T, variantCount)
	for variant := range samples {
		samples[variant] = new(T)
		fillValue(reflect.ValueOf(samples[variant]).Elem(), uint64(variant), variant)
	}
	return samples
}

// AddSamples adds the encoding of each sample of T. encode must clear the fields of later cluster versions.
func AddSamples[T any](v Values, name string, encode func(sample *T) []byte) {
	for _, sample := range ListSamples[T]() {
		v.Add(name, encode(sample))
	}
}

// AddAppended is AddSamples for a method that appends to a buffer.
func AddAppended[T any](v Values, name string, appendSample func(sample *T, buffer []byte) []byte) {
	AddSamples(v, name, func(sample *T) []byte { return appendSample(sample, nil) })
}

// fillValue leaves out nothing in variant 0, and all that can be absent in variant 1.
func fillValue(v reflect.Value, seed uint64, variant int) {
	isPresent := variant == 0 || variant > 1 && seed>>32&1 == 1
	fillPart := func(part reflect.Value, name any) {
		fillValue(part, xxh3.HashStringSeed(fmt.Sprint(name), seed), variant)
	}
	switch kind := v.Kind(); {
	case v.Type() == reflect.TypeFor[time.Time]():
		v.Set(reflect.ValueOf(time.UnixMilli(int64(seed >> 24)).UTC()))
	case kind == reflect.Bool:
		v.SetBool(isPresent)
	case v.CanInt():
		v.SetInt(int64(1 + seed%min(uint64(1)<<(v.Type().Bits()-2), 30_000)))
	case v.CanUint():
		v.SetUint(1 + seed%min(uint64(1)<<(v.Type().Bits()-2), 30_000))
	case kind == reflect.Struct:
		for i := range v.NumField() {
			field, name := v.Field(i), v.Type().Field(i).Name
			if former, isRenamed := formerFieldNames[name]; isRenamed {
				name = former
			}
			fillPart(reflect.NewAt(field.Type(), unsafe.Pointer(field.UnsafeAddr())).Elem(), name)
		}
	case kind == reflect.Array:
		for i := range v.Len() {
			fillPart(v.Index(i), i)
		}
	case !isPresent:
	case kind == reflect.String:
		v.SetString(fmt.Sprintf("%03x", seed>>52))
	case kind == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		fillPart(v.Index(0), 0)
		fillPart(v.Index(1), 1)
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fillPart(v.Elem(), "*")
	case kind == reflect.Map:
		key, element := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
		fillPart(key, "key")
		fillPart(element, "element")
		v.Set(reflect.MakeMap(v.Type()))
		v.SetMapIndex(key, element)
	}
}

// Recorder keeps the payload of the last message.
type Recorder struct{ Payload []byte }

// Send implements message.Sender.
func (r *Recorder) Send(m message.Message) {
	if m.Payload != nil {
		r.Payload = m.Payload
	}
}

// NewOutbox returns the outbox of a node at the cluster version version.Initial.
func (r *Recorder) NewOutbox() message.Outbox {
	return message.Outbox{Sender: r, VersionGate: new(version.Gate)}
}

// AddPayload adds the last message under the name of its type's constant, followed by any variant.
func (r *Recorder) AddPayload(v Values, name string) {
	v.Add("message."+name, r.Payload)
	r.Payload = nil
}
