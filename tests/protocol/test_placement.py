from hypothesis import given
from hypothesis import strategies as st

from tideover.protocol.placement import assign_partners


def create_domains(node_count, domain_count):
    return {f"node-{index}": f"domain-{index % domain_count}" for index in range(node_count)}


@given(st.integers(1, 70), st.integers(1, 8), st.integers(2, 3))
def test_nodes_form_disjoint_mutual_sets(node_count, domain_count, replica_count):
    partners = assign_partners(create_domains(node_count, domain_count), replica_count)
    sets = {frozenset([node, *others]) for node, others in partners.items()}
    assert sum(map(len, sets)) == node_count
    assert len(sets) == max(1, node_count // replica_count)
    assert min(map(len, sets)) >= min(node_count, replica_count)
    assert not any(node in others for node, others in partners.items())


@given(st.integers(2, 70), st.integers(2, 8))
def test_first_partner_is_in_another_failure_domain(node_count, domain_count):
    domains = create_domains(node_count, domain_count)
    partners = assign_partners(domains, 2)
    assert all(domains[others[0]] != domains[node] for node, others in partners.items())


def test_placement_does_not_depend_on_the_order_of_joining():
    domains = create_domains(9, 3)
    assert assign_partners(dict(reversed(domains.items())), 3) == assign_partners(domains, 3)
