// Package bounds validates configurations, with errors that name the YAML key, its value and the expected values.
package bounds

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"
)

// CheckFields checks each field of config, at any depth, that has a tag such as `range:"1ms to 1m"` or
// `choices:"slow normal"`. A field with the YAML option omitempty may also be zero.
func CheckFields(config any) error { return checkValue("", reflect.ValueOf(config), "") }

func checkValue(key string, value reflect.Value, tag reflect.StructTag) error {
	var errs []error
	switch limits, choices := tag.Get("range"), tag.Get("choices"); {
	case value.IsZero() && strings.Contains(tag.Get("yaml"), "omitempty"):
	case value.Kind() == reflect.Struct:
		for field, fieldValue := range value.Fields() {
			if name, _, _ := strings.Cut(field.Tag.Get("yaml"), ","); field.IsExported() {
				errs = append(errs, checkValue(strings.Trim(key+"."+name, "."), fieldValue, field.Tag))
			}
		}
	case value.Kind() == reflect.Slice || value.Kind() == reflect.Map:
		for index, element := range value.Seq2() {
			errs = append(errs, checkValue(fmt.Sprintf("%s[%v]", key, index), element, ""))
		}
	case choices != "":
		return CheckChoice(key, fmt.Sprint(value), strings.Fields(choices)...)
	case limits != "":
		lower, upper, _ := strings.Cut(limits, " to ")
		number := value.Convert(reflect.TypeFor[float64]()).Float()
		return CheckCondition(parseLimit(lower) <= number && number <= parseLimit(upper), "%s is %v, expected %s",
			key, value, limits)
	}
	return errors.Join(errs...)
}

// parseLimit reads a number, or a duration as nanoseconds. It panics on a malformed tag.
func parseLimit(text string) float64 {
	if duration, err := time.ParseDuration(text); err == nil {
		return float64(duration)
	}
	number, err := strconv.ParseFloat(text, 64)
	if err != nil {
		panic(err)
	}
	return number
}

// CheckRange returns an error unless value is in [lower, upper].
func CheckRange[T cmp.Ordered](key string, value, lower, upper T) error {
	return CheckCondition(value >= lower && value <= upper, "%s is %v, expected %v to %v", key, value, lower, upper)
}

// CheckChoice returns an error unless value is one of choices.
func CheckChoice[T ~string](key string, value T, choices ...T) error {
	return CheckCondition(slices.Contains(choices, value), "%s is %.40q, expected one of %q", key, value, choices)
}

// CheckCondition returns the formatted error unless condition holds.
func CheckCondition(condition bool, format string, arguments ...any) error {
	if condition {
		return nil
	}
	return fmt.Errorf(format, arguments...)
}
