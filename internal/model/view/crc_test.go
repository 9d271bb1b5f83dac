package view

import (
	"crypto/rand"
	"testing"
)

func TestTheChecksumAgreesWithItsDefinition(t *testing.T) {
	if got := crc16([]byte("123456789")); got != 0x31c3 {
		t.Errorf("the standard's check value is %#x", got)
	}
	for i := range 4000 {
		data, want := make([]byte, i%40), uint16(0)
		rand.Read(data)
		for _, b := range data {
			want ^= uint16(b) << 8
			for range 8 {
				want = want<<1 ^ 0x1021*(want>>15)
			}
		}
		if got := crc16(data); got != want {
			t.Fatalf("%x gives %#x, and bit by bit %#x", data, got, want)
		}
	}
}
