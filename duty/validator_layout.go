package duty

import "bytes"

// decodeLayoutPrefix visits the first elements of a JSON array, for as long as they have the exact layout of
// ValidatorStatus.AppendJSON and another object follows. That takes under half of a JSON decoder's time. It returns the
// array of the other elements, for which it overwrites one byte.
func (d *validatorDecoder) decodeLayoutPrefix(array []byte, visit func(*ValidatorStatus)) []byte {
	for len(array) > 0 && array[0] == '[' {
		rest, isDecoded := d.decodeLayout(array[1:])
		if !isDecoded || !bytes.HasPrefix(rest, []byte("},{")) {
			break
		}
		visit(&d.status)
		array = rest[len("}"):]
		array[0] = '['
	}
	return array
}

// decodeLayout decodes the leading members of a validator with an index, and returns the text after them.
func (d *validatorDecoder) decodeLayout(text []byte) (rest []byte, isDecoded bool) {
	d.status = ValidatorStatus{Index: &d.index}
	value, found := cutMember(&text, `{"index":"`)
	if !found || d.index.UnmarshalText(value) != nil {
		return nil, false
	}
	if value, found = cutMember(&text, `,"pubkey":"`); found && d.status.PublicKey.UnmarshalText(value) != nil {
		return nil, false
	}
	isDecoded = decodePlainMember(&text, `,"cluster":"`, &d.cluster, &d.status.Cluster) &&
		decodePlainMember(&text, `,"state":"`, &d.state, (*string)(&d.status.State)) &&
		decodeEpochMember(&text, `,"activation_epoch":"`, &d.activationEpoch, &d.status.ActivationEpoch)
	isDecoded = isDecoded && decodeEpochMember(&text, `,"exit_epoch":"`, &d.exitEpoch, &d.status.ExitEpoch)
	return text, isDecoded
}

// cutMember removes prefix and everything up to the next quote from text. The value can end inside an escape.
func cutMember(text *[]byte, prefix string) (value []byte, found bool) {
	if len(*text) < len(prefix) || string((*text)[:len(prefix)]) != prefix {
		return nil, false
	}
	rest := (*text)[len(prefix):]
	length := bytes.IndexByte(rest, '"')
	if length < 0 {
		return nil, false
	}
	*text = rest[length+1:]
	return rest[:length], true
}

// decodePlainMember returns false for a value that is not printable ASCII or has an escape. It reuses an equal
// previous.
func decodePlainMember(text *[]byte, prefix string, previous, target *string) bool {
	value, found := cutMember(text, prefix)
	for _, character := range value {
		if character < ' ' || character > '~' || character == '\\' {
			return false
		}
	}
	if found {
		if string(value) != *previous {
			*previous = string(value)
		}
		*target = *previous
	}
	return true
}

func decodeEpochMember(text *[]byte, prefix string, storage *Epoch, target **Epoch) bool {
	value, found := cutMember(text, prefix)
	if found {
		*target = storage
	}
	return !found || storage.UnmarshalText(value) == nil
}
