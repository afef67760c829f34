"""The validation of operands."""

import unittest
from typing import cast

from forestamp import Txn


class TxnTest(unittest.TestCase):
    def test_operand_that_is_not_an_integer_is_refused(self) -> None:
        for method in (Txn.add, Txn.if_version, Txn.if_at_least, Txn.if_at_most):
            for operand in (None, float("nan"), 1.5, "1"):
                with self.subTest(method=method.__name__, operand=operand), self.assertRaises(TypeError):
                    method(Txn(), "a", cast(int, operand))
