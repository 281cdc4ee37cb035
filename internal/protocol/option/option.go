// Package option is the representation of the Go client's options. It lets the commands of this module pass options to
// that client which its public API does not offer.
package option

import "github.com/hollowbrook/hollowbrook/internal/protocol/wire"

// TargetSet is a set of operations, with a bit for each [wire.Opcode].
type TargetSet uint8

// The sets that options suit.
const (
	Put       TargetSet = 1 << wire.OpPut
	Delete    TargetSet = 1 << wire.OpDelete
	Increment TargetSet = 1 << wire.OpIncrement
	Expire    TargetSet = 1 << wire.OpExpire
	AnyWrite            = Put | Delete | Increment | Expire
	// Read stands for the Get and the Check of a transaction, and Transaction for the whole.
	Read        TargetSet = 1 << wire.OpGet
	Transaction TargetSet = 1
)

// Kind is shared by the options that exclude each other.
type Kind uint8

// The kinds.
const (
	KindCondition Kind = 1 << iota
	KindExpiry
)

// Definition describes an option.
type Definition struct {
	Name    string
	Targets TargetSet
	Kind    Kind
	// Problem describes an invalid argument.
	Problem string
	Apply   func(*wire.Operation)
}

// Opaque has the same underlying type as client.Option, so each converts to the other.
type Opaque struct{ definition Definition }

// New returns the option with definition.
func New(definition Definition) Opaque { return Opaque{definition} }

// GetDefinition returns the argument of [New].
func (o Opaque) GetDefinition() Definition { return o.definition }

// WithFencingToken makes a put or delete fail with [wire.ErrFenced] once a later run of token's job has written. A
// failed condition then returns no value.
func WithFencingToken(token wire.FencingToken) Opaque {
	return New(Definition{Name: "WithFencingToken", Targets: Put | Delete, Apply: func(o *wire.Operation) {
		o.Fence = token
		o.Flags |= wire.FlagOmitValues
	}})
}
