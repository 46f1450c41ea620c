package cql2

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
)

// lowerer makes queries of nodes, and counts what is limited for the whole filter.
type lowerer struct {
	comparisons, values, geometries int
}

// arity is the number of arguments of each predicate.
var arity = map[string]int{
	"not": 1, "isnull": 1, "=": 2, "<>": 2, "!=": 2, "<": 2, "<=": 2, ">": 2, ">=": 2,
	"like": 2, "in": 2, "between": 3, "s_intersects": 2, "t_intersects": 2,
}

// where returns the query for the records of which n is TRUE, or else FALSE. Where n is NULL, neither matches.
func (l *lowerer) where(n node, truth bool) (*query.Query, error) {
	if n.op == "and" || n.op == "or" {
		return l.combine(n, truth)
	}
	if n.op != "not" {
		l.comparisons++
	}
	switch want, known := arity[n.op]; {
	case l.comparisons > MaxComparisons:
		return nil, errTooMany
	case n.is(property.Boolean):
		return query.Constant(n.value == property.OfBoolean(truth)), nil
	case n.name != "":
		return nil, fmt.Errorf("%.40q is not compared with anything; write a condition such as mag > 4", n.name)
	case n.op == "":
		return nil, errors.New("a value stands where a condition should; write one such as mag > 4")
	case !known:
		return nil, unsupported(n.op)
	case len(n.args) != want:
		return nil, fmt.Errorf("%q takes %d arguments, not %d", n.op, want, len(n.args))
	}
	switch n.op {
	case "not":
		return l.where(n.args[0], !truth)
	case "<>", "!=":
		return l.compare(call("=", n.args...), !truth)
	case "isnull":
		return l.isNull(n.args[0], truth)
	case "s_intersects":
		return l.intersects(n.args[0], n.args[1], truth)
	}
	return l.compare(n, truth)
}

func unsupported(op string) error {
	return fmt.Errorf("%.40q is not supported here; a filter has AND, OR, NOT, =, <>, <, <=, >, >=, "+
		"IS NULL, LIKE, BETWEEN, IN, CASEI, S_INTERSECTS and T_INTERSECTS", strings.ToUpper(op))
}

func (l *lowerer) combine(n node, truth bool) (*query.Query, error) {
	if len(n.args) == 0 {
		return nil, fmt.Errorf("%q has no arguments", n.op)
	}
	kids := make([]*query.Query, len(n.args))
	for i, arg := range n.args {
		var err error
		if kids[i], err = l.where(arg, truth); err != nil {
			return nil, err
		}
	}
	if (n.op == "or") == truth {
		return query.Any(kids...), nil
	}
	// Archives are ruled out by the first place of a query, so that should not be the whole world.
	all := query.All(kids...)
	if i := slices.Index(all.Kids, query.HasFootprint()); all.Op == query.And && i >= 0 {
		all.Kids = append(slices.DeleteFunc(all.Kids, func(k *query.Query) bool { return k == query.HasFootprint() }), query.HasFootprint())
	}
	return all, nil
}

// outcome returns where a predicate is TRUE or FALSE, given where it is TRUE and where it is not NULL.
func outcome(holds, known *query.Query, truth bool) *query.Query {
	if truth {
		return holds
	}
	return query.All(known, query.Negated(holds))
}

const geometryName = "geometry"

func (l *lowerer) countGeometry() error {
	if l.geometries++; l.geometries > MaxGeometries {
		return fmt.Errorf("it tests the geometry more than %d times", MaxGeometries)
	}
	return nil
}

func (l *lowerer) isNull(arg node, truth bool) (*query.Query, error) {
	var present *query.Query
	if arg.name == geometryName {
		if err := l.countGeometry(); err != nil {
			return nil, err
		}
		present = query.HasFootprint()
	} else {
		s, err := subjectOf(arg)
		if err != nil {
			return nil, err
		}
		present = s.passes(property.Test{Edges: property.AnyValue()})
	}
	if truth {
		return query.Negated(present), nil
	}
	return present, nil
}

func (l *lowerer) intersects(a, b node, truth bool) (*query.Query, error) {
	if a.shape != nil {
		a, b = b, a
	}
	if a.name != geometryName || b.shape == nil {
		return nil, errors.New("S_INTERSECTS takes the property geometry, and a geometry or a BBOX")
	}
	if err := l.countGeometry(); err != nil {
		return nil, err
	}
	region, err := geo.NewRegion(b.shape)
	if err != nil {
		return nil, err
	}
	return outcome(query.Intersecting(region), query.HasFootprint(), truth), nil
}
