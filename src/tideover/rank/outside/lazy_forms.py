"""Rewrites the idioms of lazy initialisation in a syntax tree as `if` statements."""

import ast


class LazyFormRewriter(ast.NodeTransformer):
    """Changes a tree in place. The result is only analysed, and never runs."""

    def visit_Assign(self, node: ast.Assign) -> ast.AST:
        """`x = x or value` becomes `if not x: x = value`."""
        match node:
            case ast.Assign([target], ast.BoolOp(ast.Or(), [first, value])):
                if ast.unparse(target) == ast.unparse(first):
                    node.value = value
                    return _create_if(node, first, [node])
        return node

    def visit_Try(self, node: ast.Try) -> ast.AST | list[ast.stmt]:
        """A handler of the read of one attribute becomes `if not hasattr(...)`."""
        self.generic_visit(node)
        match node:
            case ast.Try(
                [
                    ast.Return(ast.Attribute(owner, name))
                    | ast.Expr(ast.Attribute(owner, name))
                    | ast.Assign(_, ast.Attribute(owner, name))
                ],
                [ast.ExceptHandler(ast.Name("AttributeError"), None, block)],
                [],
                [],
            ):
                test = ast.Call(ast.Name("hasattr", ast.Load()), [owner, ast.Constant(name)], [])
                return [_create_if(node, test, block), *node.body]
        return node


def _create_if(original: ast.stmt, negated_test: ast.expr, block: list[ast.stmt]) -> ast.If:
    return ast.copy_location(ast.If(ast.UnaryOp(ast.Not(), negated_test), block, []), original)
