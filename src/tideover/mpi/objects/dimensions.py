"""MPI_Dims_create. The standard leaves the result open, and the two libraries differ."""

import math
from collections.abc import Iterator, Sequence


def compute_dimensions(rank_count: int, dimensions: Sequence[int], is_open_mpi: bool) -> list[int]:
    """Replace the zeros in `dimensions` with factors of `rank_count`, or raise ValueError."""
    fixed_product = math.prod(length for length in dimensions if length)
    free_count = dimensions.count(0)
    is_complete = free_count or fixed_product == rank_count
    if min(rank_count - 1, *dimensions, 0) < 0 or rank_count % fixed_product or not is_complete:
        raise ValueError(f"{rank_count} ranks cannot be arranged as dims={list(dimensions)}.")
    if not free_count:
        return list(dimensions)
    factorize = _factorize_greedily if is_open_mpi else _factorize_evenly
    factors = factorize(rank_count // fixed_product, free_count)
    return [length or factors.pop(0) for length in dimensions]


def _list_prime_factors(number: int) -> list[int]:
    """Return them with repetition, largest first."""
    primes, candidate = [], 2
    while candidate * candidate <= number:
        if number % candidate:
            candidate += 1
        else:
            primes.append(candidate)
            number //= candidate
    return ([number] if number > 1 else []) + primes[::-1]


def _factorize_greedily(product: int, count: int) -> list[int]:
    """Open MPI multiplies the smallest dimension by each prime, from the largest down."""
    factors = [1] * count
    for prime in _list_prime_factors(product):
        factors[factors.index(min(factors))] *= prime
    return sorted(factors, reverse=True)


def _factorize_evenly(product: int, count: int) -> list[int]:
    """MPICH gives a prime above the square root its own dimension, and balances the others."""
    largest_prime = max(_list_prime_factors(product), default=1)
    if count > 1 and largest_prime**2 > product:
        return [largest_prime, *_factorize_evenly(product // largest_prime, count - 1)]
    small_divisors = [item for item in range(1, math.isqrt(product) + 1) if not product % item]
    divisors = sorted({*small_divisors, *(product // item for item in small_divisors)})
    # The smallest spread wins, and then the largest small factors.
    return min(
        _list_factorizations(product, count, divisors),
        key=lambda factors: (factors[0] - factors[-1], [-item for item in reversed(factors)]),
    )


def _list_factorizations(product: int, count: int, divisors: list[int]) -> Iterator[list[int]]:
    """Yield those that do not increase, and have only the ascending `divisors`."""
    if product == 1:
        yield [1] * count
        return
    for index, factor in enumerate(divisors):
        if not product % factor and factor**count >= product:
            for rest in _list_factorizations(product // factor, count - 1, divisors[: index + 1]):
                yield [factor, *rest]
