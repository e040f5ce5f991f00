package deletion

// Seal encrypts a secret that must be stored where lines are. Open needs the same header.
func (k Keys) Seal(plain, header []byte) []byte {
	return cipherOf(k.all()[0]).Seal(nil, nil, plain, header)
}

// Open returns ErrNoKey unless one of the keys has sealed the bytes.
func (k Keys) Open(sealed, header []byte) ([]byte, error) {
	for _, key := range k.all() {
		if plain, err := cipherOf(key).Open(nil, nil, sealed, header); err == nil {
			return plain, nil
		}
	}
	return nil, ErrNoKey
}
