package vfs

import "testing"

func TestTimeNamespaceWithAnotherUptimeIsAnotherBoot(t *testing.T) {
	for offsets, expected := range map[string]string{
		"": "id",
		"monotonic           0         0\nboottime            0         0\n": "id",
		"1 0 0\n7 0 0\n": "id",
		"monotonic           0         0\nboottime        -3600         0\n": "id boottime -3600 0",
	} {
		if actual := appendClockOffsets("id", offsets); actual != expected {
			t.Errorf("the boot ID is %q with the offsets %q, expected %q", actual, offsets, expected)
		}
	}
}
