package beaconhttp

import (
	"encoding"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strconv"

	"github.com/go-faster/jx"
)

// member is a member of a JSON object that is used.
type member struct {
	name string
	// isOptional lets the member be absent or null.
	isOptional bool
	read       func(*jx.Decoder) error
	// parse is set for a scalar. read passes the value to it.
	parse func(text []byte) error
	// members is set for an object.
	members []member
}

// readObject reads members in the order of the input. Each must occur once. Other members are skipped.
func readObject(d *jx.Decoder, members []member) error {
	object, err := d.ObjIter()
	if err != nil {
		return err
	}
	missing := uint(1)<<len(members) - 1
	for object.Next() {
		index := slices.IndexFunc(members, func(m member) bool { return m.name == string(object.Key()) })
		switch {
		case index < 0 || (members[index].isOptional && d.Next() == jx.Null):
			err = d.Skip()
		case missing&(1<<index) == 0:
			err = fmt.Errorf("%q occurs twice", members[index].name)
		default:
			missing &^= 1 << index
			if err = members[index].read(d); err != nil {
				err = fmt.Errorf("%s: %w", members[index].name, err)
			}
		}
		if err != nil {
			return err
		}
	}
	if object.Err() != nil {
		return object.Err()
	}
	for ; missing != 0; missing &= missing - 1 {
		if m := members[bits.TrailingZeros(missing)]; !m.isOptional {
			return fmt.Errorf("%q is missing", m.name)
		}
	}
	return nil
}

func readArray(d *jx.Decoder, readElement func(*jx.Decoder) error) error {
	array, err := d.ArrIter()
	for err == nil && array.Next() {
		err = readElement(d)
	}
	return errors.Join(err, array.Err())
}

// readScalar returns the content of a string, or the JSON of any other value, so a number can lack its quotes. The
// result is valid until the next read.
func readScalar(d *jx.Decoder) ([]byte, error) {
	if d.Next() == jx.String {
		return d.StrBytes()
	}
	return d.Raw()
}

func newObjectMember(name string, members ...member) member {
	return member{name: name, members: members, read: func(d *jx.Decoder) error { return readObject(d, members) }}
}

func newScalarMember(name string, parse func(text []byte) error) member {
	return member{name: name, parse: parse, read: func(d *jx.Decoder) error {
		text, err := readScalar(d)
		if err != nil {
			return err
		}
		return parse(text)
	}}
}

func newTextMember(name string, target encoding.TextUnmarshaler) member {
	return newScalarMember(name, target.UnmarshalText)
}

func newIntegerMember(name string, target *uint64) member {
	return newScalarMember(name, func(text []byte) (err error) {
		*target, err = strconv.ParseUint(string(text), 10, 64)
		if err != nil {
			return fmt.Errorf("%.40q is not an unsigned 64-bit decimal integer", string(text))
		}
		return nil
	})
}

// newFlagMember returns an optional boolean. Older servers omit the newer flags.
func newFlagMember(name string, target *bool) member {
	return makeOptional(newScalarMember(name, func(text []byte) (err error) {
		*target, err = strconv.ParseBool(string(text))
		if err != nil {
			return fmt.Errorf("%.40q is not a boolean", string(text))
		}
		return nil
	}))
}

func makeOptional(m member) member {
	m.isOptional = true
	return m
}
