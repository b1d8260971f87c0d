package settings

import (
	"fmt"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/pflag"

	"bifrost.internal/dutyd/duty"
)

// listType is the pflag type of the flags that take several elements.
const listType = "list"

// parsedValue is a pflag.Value that delegates to a function.
type parsedValue struct {
	text, typeName string
	set            func(string) error
	// hasEmptyText and hasText say which arguments Set has had.
	hasEmptyText, hasText bool
}

func (v *parsedValue) String() string { return v.text }

func (v *parsedValue) Type() string { return v.typeName }

// Set ignores an empty text, which leaves the flag unset.
func (v *parsedValue) Set(text string) error {
	if text == "" {
		v.hasEmptyText = true
		return nil
	}
	v.hasText = true
	return v.set(text)
}

// IsEmpty reports whether the command line has given flag only an empty value.
func IsEmpty(flag *pflag.Flag) bool {
	if value, isParsed := flag.Value.(*parsedValue); isParsed {
		return value.hasEmptyText && !value.hasText
	}
	return flag.Changed && flag.Value.Type() == "string" && flag.Value.String() == ""
}

// NewValue returns a flag value that stores the result of parse in target. Help shows defaultText as the default.
func NewValue[T any](target *T, defaultText string, parse func(string) (T, error)) pflag.Value {
	return &parsedValue{text: defaultText, typeName: "value", set: func(text string) (err error) {
		*target, err = parse(text)
		return err
	}}
}

// NewOptionalValue is NewValue for a target that stays nil unless the flag is set.
func NewOptionalValue[T any](target **T, parse func(string) (T, error)) pflag.Value {
	return NewValue(target, "", func(text string) (*T, error) {
		value, err := parse(text)
		return &value, err
	})
}

// NewListValue returns a flag value that calls add for each element. Commas or white space separate the elements,
// and the flag can be repeated.
func NewListValue(add func(element string) error) pflag.Value {
	return &parsedValue{typeName: listType, set: func(text string) error {
		for element := range strings.FieldsFuncSeq(text, func(character rune) bool {
			return character == ',' || unicode.IsSpace(character)
		}) {
			if err := add(element); err != nil {
				return err
			}
		}
		return nil
	}}
}

// NewStringsValue returns a list value that never fails, so that no flag error quotes a URL's credentials.
func NewStringsValue(target *[]string) pflag.Value {
	return NewListValue(func(element string) error {
		*target = append(*target, element)
		return nil
	})
}

// NewRepeatedValue returns a flag value that appends the whole text of each occurrence to target.
func NewRepeatedValue(target *[]string) pflag.Value {
	return NewValue(target, "", func(text string) ([]string, error) { return append(*target, text), nil })
}

// NewDurationValue returns a flag value for a positive duration, and sets target to defaultValue.
func NewDurationValue(target *time.Duration, defaultValue time.Duration) pflag.Value {
	*target = defaultValue
	defaultText := strings.Replace(defaultValue.String(), "h0m0s", "h", 1) // Help shows 168h, not 168h0m0s.
	return NewValue(target, defaultText, func(text string) (time.Duration, error) {
		duration, err := time.ParseDuration(text)
		if err != nil || duration <= 0 {
			return 0, fmt.Errorf("%.40q is not a positive duration with a unit (ms, s, m or h), such as 500ms or 168h", text)
		}
		return duration, nil
	})
}

// NewIntervalValue returns a flag value for the interval of a poll, which is zero unless the flag is set.
func NewIntervalValue(target *time.Duration) pflag.Value {
	const minInterval = 100 * time.Millisecond
	return NewValue(target, "", func(text string) (time.Duration, error) {
		interval, err := time.ParseDuration(text)
		if err != nil || interval < minInterval {
			return 0, fmt.Errorf("%.40q is not a duration of at least %s, such as 30s or 5m", text, minInterval)
		}
		return interval, nil
	})
}

// NewOffsetsValue returns a list value for TYPE=DURATION elements, which it adds to offsets.
func NewOffsetsValue(offsets map[duty.Type]time.Duration) pflag.Value {
	return NewListValue(func(element string) error {
		name, text, _ := strings.Cut(element, "=")
		dutyType, err := duty.ParseType(name)
		if err != nil {
			return err
		}
		if _, found := offsets[dutyType]; found {
			return fmt.Errorf("%s has two offsets", dutyType)
		}
		if offsets[dutyType], err = time.ParseDuration(text); err != nil {
			return fmt.Errorf("%.60q is not TYPE=DURATION, such as attester=3s", element)
		}
		return nil
	})
}
