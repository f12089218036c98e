package store

// abandonment is the value of the panic that ends a caller's function early, whose interface has no errors.
type abandonment struct{ cause error }

func abandonOnError(err error) {
	if err != nil {
		panic(abandonment{err})
	}
}

// runUntilAbandoned returns the error that work passed to abandonOnError, or nil.
func runUntilAbandoned(work func()) (err error) {
	defer func() {
		switch value := recover().(type) {
		case nil:
		case abandonment:
			err = value.cause
		default:
			panic(value)
		}
	}()
	work()
	return nil
}
