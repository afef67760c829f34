"""The validation of operands."""

import ctypes
import unittest
from array import array
from typing import cast

from forestamp import Txn


class TxnTest(unittest.TestCase):
    def test_operand_that_is_not_an_integer_is_refused(self) -> None:
        for method in (Txn.add, Txn.if_version, Txn.if_at_least, Txn.if_at_most):
            for operand in (None, float("nan"), 1.5, "1", True):
                with self.subTest(method=method.__name__, operand=operand), self.assertRaises(TypeError):
                    method(Txn(), "a", cast(int, operand))

    def test_number_with_the_buffer_protocol_is_refused_as_a_value(self) -> None:
        for method in (Txn.put, Txn.append, Txn.if_value):
            for value in (ctypes.c_int64(100), array("q", [100]), 100, None):  # A NumPy integer behaves like the first.
                with self.subTest(method=method.__name__, value=value), self.assertRaises(TypeError):
                    method(Txn(), "{a}", cast(bytes, value))
            for data in (bytearray(b"100"), memoryview(b"100")):
                self.assertEqual(method(Txn(), "{a}", data).message, method(Txn(), "{a}", "100").message)
